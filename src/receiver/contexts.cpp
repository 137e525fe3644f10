#include "receiver/contexts.h"

#include <dcmtk/dcmdata/dcuid.h>
#include <dcmtk/dcmdata/dcxfer.h>

#include <algorithm>
#include <string_view>

namespace microtome::receiver {
namespace {

constexpr const char* kHtj2kLossless = "1.2.840.10008.1.2.4.201";
constexpr const char* kHtj2kLosslessRpcl = "1.2.840.10008.1.2.4.202";
constexpr const char* kHtj2k = "1.2.840.10008.1.2.4.203";

// Those that the readers decode. A sender that offers several gets the first here, so lossy ones are last.
constexpr std::array kSyntaxes{UID_LittleEndianExplicitTransferSyntax,
                               UID_LittleEndianImplicitTransferSyntax,
                               UID_JPEGLSLosslessTransferSyntax,
                               UID_JPEGProcess14SV1TransferSyntax,
                               UID_JPEGProcess14TransferSyntax,
                               UID_JPEG2000LosslessOnlyTransferSyntax,
                               UID_RLELosslessTransferSyntax,
                               UID_DeflatedExplicitVRLittleEndianTransferSyntax,
                               UID_BigEndianExplicitTransferSyntax,
                               kHtj2kLossless,
                               kHtj2kLosslessRpcl,
                               UID_JPEG2000TransferSyntax,
                               kHtj2k,
                               UID_JPEGLSLossyTransferSyntax,
                               UID_JPEGProcess2_4TransferSyntax,
                               UID_JPEGProcess1TransferSyntax};

std::vector<DUL_PRESENTATIONCONTEXT*> contexts_in(LST_HEAD*& list) {
  std::vector<DUL_PRESENTATIONCONTEXT*> contexts;
  for (void* node = list == nullptr ? nullptr : LST_Position(&list, LST_Head(&list)); node != nullptr;
       node = LST_Next(&list))
    contexts.push_back(static_cast<DUL_PRESENTATIONCONTEXT*>(node));
  return contexts;
}

bool is_served(const char* uid) {
  const std::string_view text = uid;
  return text == UID_VerificationSOPClass || dcmIsaStorageSOPClassUID(uid, ESSC_All) ||
         text.starts_with("1.2.840.10008.5.1.4.1.1.") || !text.starts_with("1.2.840.10008.");
}

}  // namespace

OFCondition accept_contexts(T_ASC_Parameters& parameters) {
  std::vector<const char*> classes;
  for (const auto* context : contexts_in(parameters.DULparams.requestedPresentationContext)) {
    if (is_served(context->abstractSyntax)) classes.push_back(context->abstractSyntax);
  }
  std::array syntaxes = kSyntaxes;
  return ASC_acceptContextsWithPreferredTransferSyntaxes(
      &parameters, classes.data(), static_cast<int>(classes.size()), syntaxes.data(), syntaxes.size());
}

StandIns::StandIns(T_ASC_Parameters& parameters) {
  for (auto* context : contexts_in(parameters.DULparams.requestedPresentationContext)) {
    if (DcmXfer(context->acceptedTransferSyntax).getXfer() == EXS_Unknown)
      entries_.push_back({context, {UID_JPEG2000TransferSyntax}});
  }
  exchange();
}

void StandIns::exchange() {
  for (Entry& entry : entries_) std::ranges::swap_ranges(entry.other, entry.context->acceptedTransferSyntax);
}

}  // namespace microtome::receiver

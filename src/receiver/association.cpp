#include "receiver/association.h"

#include <dcmtk/dcmdata/dcdict.h>
#include <dcmtk/dcmdata/dcostrmf.h>
#include <dcmtk/dcmnet/dimse.h>
#include <dcmtk/oflog/oflog.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/json.h"
#include "formats/text.h"
#include "receiver/contexts.h"
#include "receiver/image_file.h"

namespace microtome::receiver {
namespace {

constexpr int kSilenceSeconds = 60;  // Within a request.
constexpr int kIdleSeconds = 600;    // Between two, as while a scanner reconstructs.

Result<> check(const OFCondition& condition) {
  if (condition.good()) return {};
  return fail(Code::unavailable, "{}", dump(std::string(condition.text())));
}

class Association {
 public:
  Association(int socket, Inbox& inbox) : socket_(socket), inbox_(inbox) {}
  Association(const Association&) = delete;
  Association& operator=(const Association&) = delete;
  ~Association() {
    ::unlink(inbox_.draft().c_str());
    if (association_ != nullptr) ASC_dropSCPAssociation(association_, 1);
    ASC_destroyAssociation(&association_);
    ASC_dropNetwork(&network_);
  }

  Result<> run(const std::string& title) {
    dcmExternalSocketHandle.set(socket_);
    MT_TRY(check(ASC_initializeNetwork(NET_ACCEPTOR, 0, kSilenceSeconds, &network_)));
    MT_TRY(check(ASC_receiveAssociation(network_, &association_, ASC_MAXIMUMPDUSIZE)));
    MT_TRY(negotiate(title));
    while (true) {
      T_ASC_PresentationContextID context = 0;
      T_DIMSE_Message message{};
      acknowledge_at_once();
      const OFCondition heard =
          DIMSE_receiveCommand(association_, DIMSE_NONBLOCKING, kIdleSeconds, &context, &message, nullptr);
      if (heard == DUL_PEERREQUESTEDRELEASE) return check(ASC_acknowledgeRelease(association_));
      MT_TRY(check(heard));
      if (message.CommandField == DIMSE_C_ECHO_RQ) {
        MT_TRY(check(
            DIMSE_sendEchoResponse(association_, context, &message.msg.CEchoRQ, STATUS_Success, nullptr)));
      } else if (message.CommandField == DIMSE_C_STORE_RQ) {
        MT_TRY(store(context, message.msg.CStoreRQ));
      } else {
        return fail(Code::invalid, "only C-ECHO and C-STORE are served");
      }
    }
  }

  std::string caller;
  std::size_t stored = 0;

 private:
  Result<> negotiate(const std::string& title) {
    T_ASC_Parameters* parameters = association_->params;
    caller = formats::trim(parameters->DULparams.callingAPTitle);
    if (const auto called = formats::trim(parameters->DULparams.calledAPTitle);
        !title.empty() && called != title) {
      const T_ASC_RejectParameters why{ASC_RESULT_REJECTEDPERMANENT, ASC_SOURCE_SERVICEUSER,
                                       ASC_REASON_SU_CALLEDAETITLENOTRECOGNIZED};
      ASC_rejectAssociation(association_, &why);
      return fail(Code::denied, "it called {}, and not {}", dump(called), dump(title));
    }
    MT_TRY(check(accept_contexts(*parameters)));
    MT_TRY(check(ASC_acknowledgeAssociation(association_)));
    stand_ins_ = StandIns(*parameters);
    return {};
  }

  // Most senders hold a request's second packet until the first is acknowledged, which Linux puts off by 40
  // ms.
  void acknowledge_at_once() const {
    const int on = 1;
    ::setsockopt(socket_, IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
  }

  // The preamble and the file's meta information, which DCMTK writes only to a file that it opens by name.
  Result<std::string> header_for(T_ASC_PresentationContextID context, const T_DIMSE_C_StoreRQ& request) {
    const Fd memory(::memfd_create("header", MFD_CLOEXEC));
    const Path path = fmt::format("/proc/self/fd/{}", memory.get());
    DcmOutputFileStream* opened = nullptr;
    stand_ins_.exchange();  // The header must name the true transfer syntax.
    const OFCondition made =
        DIMSE_createFilestream(path.c_str(), &request, association_, context, 1, &opened);
    stand_ins_.exchange();
    std::unique_ptr<DcmOutputFileStream> stream(opened);
    MT_TRY(check(made));
    const offile_off_t bytes = stream->tell();
    stream.reset();
    std::string header = MT_TRY(read_file(path));
    if (std::ssize(header) != bytes) return fail(Code::internal, "cannot write an image's header");
    return header;
  }

  // The bytes go to the disk as they come, so an image of any size takes little memory. The outer error ends
  // the association, and the inner one refuses only this image.
  Result<Result<>> receive(T_ASC_PresentationContextID context, const T_DIMSE_C_StoreRQ& request) {
    const Result<std::string> header = header_for(context, request);
    ImageFile draft(inbox_.draft());
    if (header) draft.stream().write(header->data(), std::ssize(*header));
    T_ASC_PresentationContextID of_data = 0;
    MT_TRY(check(DIMSE_receiveDataSetInFile(association_, DIMSE_NONBLOCKING, kSilenceSeconds, &of_data,
                                            &draft.stream(), nullptr, nullptr)));
    if (of_data != context) return fail(Code::invalid, "an image changed its presentation context");
    const auto keep = [&]() -> Result<> {
      if (!header) return std::unexpected(header.error());
      MT_TRY(draft.finish());
      return inbox_.keep(request.AffectedSOPInstanceUID);
    };
    return Result<Result<>>(std::in_place, keep());
  }

  Result<> store(T_ASC_PresentationContextID context, const T_DIMSE_C_StoreRQ& request) {
    const Result<> kept = MT_TRY(receive(context, request));
    if (!kept) spdlog::error("refused an image from {}: {}", dump(caller), kept.error().message);
    stored += kept ? 1 : 0;
    T_DIMSE_C_StoreRSP response{};
    response.DimseStatus = kept ? STATUS_Success : STATUS_STORE_Refused_OutOfResources;
    return check(DIMSE_sendStoreResponse(association_, context, &request, &response, nullptr));
  }

  const int socket_;  // DCMTK closes it.
  Inbox& inbox_;
  T_ASC_Network* network_ = nullptr;
  T_ASC_Association* association_ = nullptr;
  StandIns stand_ins_;
};

}  // namespace

Result<> prepare_dcmtk() {
  OFLog::configure(OFLogger::OFF_LOG_LEVEL);  // Its messages may quote an image's attributes.
  dcmDisableGethostbyaddr.set(OFTrue);
  // The relocatable package has a dictionary of its own.
  std::error_code ignored;
  const Path own =
      std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path() / "../share/dicom.dic";
  if (exists(own, ignored)) ::setenv("DCMDICTPATH", own.c_str(), 0);  // NOLINT(concurrency-mt-unsafe)
  if (dcmDataDict.isDictionaryLoaded()) return {};
  return fail(Code::internal, "cannot load DCMTK's dictionary; set DCMDICTPATH to its dicom.dic");
}

void serve(Fd socket, const std::string& address, const std::string& title, Inbox& inbox) {
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  Association association(socket.release(), inbox);
  const Result<> ended = association.run(title);
  spdlog::log(ended ? spdlog::level::info : spdlog::level::warn, "kept {} images from {} at {}{}",
              association.stored, dump(association.caller), address,
              ended ? "" : ", which ended early: " + ended.error().message);
}

}  // namespace microtome::receiver

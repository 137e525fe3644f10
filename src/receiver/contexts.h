// Which kinds of object, and which encodings, the receiver agrees to take.
#pragma once

#include <dcmtk/dcmnet/assoc.h>

#include <array>
#include <vector>

namespace microtome::receiver {

// Accepts verification and every class that may be stored, including private ones and those newer than DCMTK.
OFCondition accept_contexts(T_ASC_Parameters& parameters);

// DCMTK refuses messages in a transfer syntax that it does not know, even when it only copies their bytes.
// In 3.6.7 that includes HTJ2K. So once the sender has been answered, a known syntax stands in for it.
class StandIns {
 public:
  StandIns() = default;
  explicit StandIns(T_ASC_Parameters& parameters);  // They must outlive it.

  // Puts the true syntaxes in place of the stand-ins, or the other way round.
  void exchange();

 private:
  struct Entry {
    DUL_PRESENTATIONCONTEXT* context;
    std::array<char, DUL_LEN_UID + 1> other;
  };
  std::vector<Entry> entries_;
};

}  // namespace microtome::receiver

// Switches for trials, from the environment.
#pragma once
#include <cstdlib>
namespace microtome::flow::trial {
inline double get(const char* name, double otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : otherwise;
}
inline const double kGain = get("T_GAIN", 1);      // Scales the lags that are told. 0 tells and heeds none.
inline const bool kShun = get("T_SHUN", 0) != 0;   // Each client's own grudges.
inline const double kEarly = get("T_EARLY", 0);    // Hedge so many ms after seven eighths are in.
inline const double kRation = get("T_RATION", 64);  // One hedge for so many answers.
inline const bool kNoOwn = get("T_NOOWN", 0) != 0;  // No weight of the client's own for lag or load.
inline const double kPatience = get("T_PATIENCE", 1);
inline const bool kAnyOther = get("T_ANYOTHER", 0) != 0;  // Hedge whatever the other holder's recent waits.
inline const double kDouble = get("T_DOUBLE", 0);  // Ask both holders if the chosen one's weight is below this.
inline const double kStandIn = get("T_STANDIN", 0);  // Likewise, ask a stand-in.
}

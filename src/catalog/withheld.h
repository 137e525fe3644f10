#pragma once

namespace microtome::catalog {

// The attribute that stands for the patient's, in a description for a token without the grant `identity`.
// It is never stored.
inline constexpr const char* kPatientWithheld = "patient_withheld";

}  // namespace microtome::catalog

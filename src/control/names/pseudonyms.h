// Lets readers find one patient's scans without learning who the patient is.
//
// A source names the patient in the attribute `patient_key`. The catalog neither stores nor logs that. It
// stores `pseudonym`, a keyed hash of it. The key is part of the settings, so every node keeps a copy.
#pragma once

#include "control/context.h"

namespace microtome::control {

// Replaces any `patient_key` by a `pseudonym`, unless there is one. The first call makes the cluster's key.
Result<Attributes> with_pseudonym(const Context& context, Attributes attributes);

// Turns conditions on `patient_key` into conditions on `pseudonym`. That tells who a patient is, so it takes
// the right to ingest, with which one could learn it anyway.
Result<std::vector<std::string>> pseudonymous_filters(const Context& context, const wire::Principal& who,
                                                      std::vector<std::string> where);

// cluster.pseudonym_key. `context` must outlive the router's use.
void serve_pseudonym_key(wire::Router& router, const Context& context);

}  // namespace microtome::control

# A library of its own, so that it shares no code with the fast path.
microtome_module(reference mt_base)

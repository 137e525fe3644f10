# A fixed deal, and crowds that declare themselves

A crowd's extents are dealt by their place in the scan, and each is lent once and then relayed. The measurements are still being made.

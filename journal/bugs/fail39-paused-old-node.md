# FAIL39: a paused 0.3.0 node returns after a derived load

A load checks only registered nodes for its formats. A worker and a coordinator of 0.3.0 that were paused during the first derived load registered again when they resumed.
Scans then failed with "release catalog has format version 2" until both were upgraded. Nothing was lost. This was seen in one run, and is open.

# Long pauses and cuts, in the swarm and in a model

D4, D5 and F6 needed minutes or days, and no generator went past seconds.

**The swarm.** `--absences` opens a gap in the seed's ordinary scenario, just after one of its faults, so no old seed changes. Playing 65,536 frames takes minutes, so in nine seeds
of ten every other node stops too, and the idle time is skipped. Counters that run on traffic wrap only in the tenth.

Its first twenty seeds found F23. With F6's fix taken out, 3 of 92 seeds fail. With D4's taken out, none of 82 did: a false lease does harm only after several more coincidences.

**The model** (`tests/messages/test_absence_model.py`) looks at the relay's beliefs directly, and catches both. With five moves and two absences it finds no breach.

Its first rule was wrong. A slow clock can date the start of an epoch a whole wrap too early, which it called a false lease. But that epoch has been heard running, so only the past is misdated.

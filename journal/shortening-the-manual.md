# Shortening the manual for 0.5.0

**Problem.** Without the benchmarks and the known issues, the manual had 31 pages and 28,700 words by `wc -w`. Many pages recited the branches of the code, and an operator had to read past them to find a procedure. [An earlier try](shorter-manual.md) had shown that tighter wording only makes such pages harder to read.

**What was done.** Every page was written anew. A page keeps what a thing is, the operator's procedures, the limits, and the stored formats. Everything else was first looked for in the commands' `--help` and the modules' docstrings. What they lacked went to the journal's file on that decision, mostly word for word, under the heading "The rules in 0.5.0". The old pages are at 24be7714.

| Old page | Is now in | Its details are in |
|---|---|---|
| architecture, radio-model | architecture, developing | [quick-tests](quick-tests.md), [districts](districts.md), `mac/radio.py` |
| importing | importing, simulation, planning | [importing](importing.md), `export --help` |
| planning, backhaul, advice | planning | [pricing-an-audience](pricing-an-audience.md), [backhaul](backhaul.md), [advice](advice.md), `advise --help` |
| own-scheduler, and each "From Python" | python | `help(api)` |
| running | running | [healing](healing.md), [deputy-hubs](deputy-hubs.md) |
| field, upgrading | field, security | [without-the-emulator](without-the-emulator.md), [backhaul-over-udp](backhaul-over-udp.md), [upgrades-during-a-show](upgrades-during-a-show.md) |
| head-ends, store | redundancy, protocol, controller | [standby-head-end](standby-head-end.md), [resending-over-cables](resending-over-cables.md), [store-transport](store-transport.md), [store-recovery](store-recovery.md) |
| maintenance | maintenance, field | [standing-orders](standing-orders.md), [growing](growing.md) |
| operator-page | operator-page, security | [operator-page](operator-page.md), [page-credential](page-credential.md) |
| sources, video, recording | video | [ingest](ingest.md), [films-on-the-web](films-on-the-web.md), [backup-source](backup-source.md), [encoder-speed](encoder-speed.md), [keyframes](keyframes.md), [chains](chains.md), [recording](recording.md) |
| watching, notices | watching | [viewer-page](viewer-page.md), [hls](hls.md), [notices-and-captions](notices-and-captions.md) |
| audit, report | audit | [audit](audit.md#the-finer-rules), [following-the-record](following-the-record.md), [morning-report](morning-report.md), [epoch-reasons](epoch-reasons.md) |
| protocol, loss | protocol, planning | [switching-epochs](switching-epochs.md), [rescue](rescue.md), [site-configuration](site-configuration.md), [wards](wards.md), [routing-facts](routing-facts.md), [mending](mending.md), [strain](strain.md), [planning-for-loss](planning-for-loss.md) |
| controller, repair | controller | [failure-inference](failure-inference.md), [the-size-of-the-trouble](the-size-of-the-trouble.md), [local-repair](local-repair.md), [searching-all-night](searching-all-night.md) |
| simulation, comparing | simulation | [simulator-costs](simulator-costs.md), [comparing](comparing.md), `compare --help` |
| checking | developing | `tests/outside/README.md` |
| packets | security | [packets-in-bytes](packets-in-bytes.md#the-layout), [no-forgery](no-forgery.md), [signed-video](signed-video.md) |
| formats | formats | [record](record.md) |

**The result** is 19 pages of about 15,400 words, where 13,500 were the aim. The difference is mostly tables of keys and formats, which stay whole. A script then listed each old sentence and each name in backticks that had no near match in the new texts, and about thirty facts were put back. A model that followed the pages on real roofs found three more faults, one of them from a sentence that had been shortened too far. The earlier releases' figures are in [their own file](figures-before-0.5.0.md).

**What it costs.** The details were moved and not deleted, so the repository has about as many words as before. A rule in the journal is dated by its release, and is not kept up to date: the code has the last word.

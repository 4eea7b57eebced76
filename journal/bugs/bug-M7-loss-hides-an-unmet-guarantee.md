# M7: any loss keeps the audit from judging guarantees

**Open.** The audit accuses only with a witness, whose slots allow for no repairs. So it judges only while no packet has lately been lost anywhere. The independent checker, a model, found that 1% loss on an unrelated link let 22 s of shortfall pass.
The report still gives the shortfall. The cure is a witness that keeps each lossy sender's repair slots, and looks for loss only on the guaranteed paths.

Test: `test_m7_the_audit_fails_an_ignored_guarantee_though_another_link_is_lossy` in `tests/simulation/test_maintenance.py`.

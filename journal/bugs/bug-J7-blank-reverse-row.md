# J7: a blank reverse row wiped a loss

Found by an independent tester, a model, by comparing imports with 0.2.0's.

`oak,elm,0.5,0.6` and then `elm,oak,,` gave a lossless link, and revived a dead one. J3's fix took every unmeasured row for
another radio that loses nothing. Now a blank row is no radio of its own if only the opposite direction is measured.
Cost: a true second radio, unmeasured and listed backwards, is not counted. The ends must be spelled alike, apart from case.

The tests are in `tests/maps/test_weak_evidence.py`, and name the id.

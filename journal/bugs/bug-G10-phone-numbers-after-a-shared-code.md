# G10: phone numbers after a shared code reached the mesh

**Found by** an independent tester, a model, as a lead. `HOME-555-0102` and `HOME-555-0103` stayed as ids, and so became viewers' addresses.

**Cause.** J10's fix took any capitals that several ids share for a serial number's code. It knew this cost and accepted it, wrongly: a leak is worse than a renamed relay.

**Fix.** The digits themselves must now be unlike a phone number: a first group of 100 to 199 that several ids share with their code, or a year after `SN`.

**Test.** `test_nor_do_letters_that_several_share` in `tests/maps/test_weak_evidence.py`.

**Cost.** Serial numbers such as `RT-201-2001` are renamed again, and listed. Where local numbers can begin with 1, two from one exchange after the same capitals would still stay.

# F2053: starvations of 3.0 to 4.2 s beside masts, and in a long ring (partly open)

**Found by** a tester (a model), in simulation. Three of the four cases stopped failing by luck when format 2 came in, so those were traced in 0.5.0.

**one-of-two-masts-dies, 3.5 s: fixed.** Nobody reported the dead mast for 1.7 s. Its last packet had 6 frames of lease left, and a neighbour that promises under 8 was judged as a listener: 11 turns of 31 frames. Short leases and a lossy link make that common.
A relay that streams renews its neighbours' leases itself. So it now calls such a sender down once the promise and the silence of a weak link have passed, unless the epoch has changed since. The test is `test_f2053_...` in tests/relay/test_neighbours.py.
A sender that dies in the last frames before a switch is still judged as a listener.

**mast-many-cuts-mend, 4.2 s: open.** A link was mended, and its end first reported 63% loss, where it lost about 20%. The two roofs behind it were thus faint, and two repairs of 1 s each left them without the base layer. The loss was taken back 1.2 s later and believed after another second. The next repair lit them.
Not tried: hurry a repair for a faint relay that has no video, and believe its crossings at once although it has never said that it is dark.

**mast-one-way-losses-end, 3.28 s: open.** A chain of nine lossy hops came back in a city with a cycle of 32 frames. The plan aired after 0.68 s, and the last four hops then lit 25 to 70 frames apart. That is about a turn for each hop, as in [F8](bug-F8-deep-and-crowded-cities.md); what each relay waited for was not traced.
It passes today with no change aimed at it, so its expected failure in tests/simulation/test_testers_cases.py is not strict.

**long-ring-starves, 3.03 s: open.** A trunk relay's death was committed only after 1.44 s, amid other failures, and the starved roof hung on a sender with one slot and 8% loss. Whether the first cause above explains the wait was not checked.

# Finding the bad link

**The problem.** A link that lost 20% was named nowhere, under a green "Live".

**Whose loss.** The conductor knows the loss that the air was told to make, but no real network would. So the page shows what the leader believes, and a link's panel adds what it was set to. The leader sends only changes, twice a second at most.
On old-town, a trunk link that was set to 20% was named after 1.3 s, and was off the list 4 s after its loss ended. After 15% on every link had ended, 8 of 254 were still listed 19 s later.

**What it costs.** The true cost is the difference from a plan without the loss. That needs the planner, for each link, in the process that the air waits for, so it is left to `advise`. The page states only what it can see.

- The first version gave the repair slots and the rate behind the link. But old-town's controllers went round the bad link within a second, and the city fell from 5.6 to 5.2 Mbps while the page said that the link cost nothing.
  So it also gives the lowest rate from before the link turned lossy.
- It charged a sender's repair slots to its worst child alone. With 15% on every link, the trunk's other links then read as free. One coded packet mends all of a sender's children, so they now share its slots.

**The label.** Any link of 5% would keep a surveyed city amber for ever. It turns amber for one that loses twice what the mesh file says.

**With the playout delay's transport,** plans allow for a standing loss that moves slowly and only by a large factor, so a link that went from 10% to 20% would never have been shown. The page takes each measurement
that is three standard deviations from that belief. Senders now also hold idle slots against squalls, so a link is charged its price in slots, and not all that its sender holds.
A first version fell back on the standing loss whenever a measurement was unsure. After 15% on every link had ended, five idle links then stayed listed for all 80 s that were watched, since they carry too few packets to disprove it.
It now takes the lesser of the two, down to the mesh file's, and the list was empty within 40 s.

A tester, a model, found that a direction which lost everything was shown with the other direction's 5%, since the controllers take it for down and not for lossy. It is now shown as 100%, and a lopsided link is named in its bad direction.

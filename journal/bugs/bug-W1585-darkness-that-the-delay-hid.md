# W1585: the page counted darkness that the delay had hidden

**Found by** a model as tester, on full cores. A gateway's links were reported down for half a second. The page and the report said that five access points were dark, though real viewers had missed nothing.

**Cause.** Where it cannot reach the viewer server, the page took a relay for dark from the moment at which it was cut off.

**Fix.** A live relay that is cut off counts as playing for the delay, less a second for catching up and the age of the news. That does not hold while a gateway is lost, which the delay does not hide.

**Test.** The one named W1585 in `tests/standalone/test_page.py`.

**Left.** The links are still listed as cut, since the controllers took them to be. Why they did was not traced; a starved process is likely.

# W2922: the night's report counted darkness twice

**Found by** a tester, a model. One page was paused while another saw a roof dark for 14 s. The first then woke and booked the same 14 s from the roof's account, so `report` gave 28.4 s.

**Cause.** The report took out only those stretches that overlapped in time, and an account is booked when it is heard.

**Fix.** A stretch says how much of its darkness came late, and when its page last saw nothing. The report takes off that part what another page counted in that time.

**Cost.** Two more fields in such a line of the logbook, which 0.5.0 passes over.

**Test.** `test_w2922_...` in tests/standalone/test_tallies.py.

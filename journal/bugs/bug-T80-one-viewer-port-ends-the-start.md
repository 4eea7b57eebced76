# T80: one relay's viewer port that was in use kept its whole machine down

**Found by** an independent tester, a model, who took the port while that machine's command restarted. It exited at every start, and the city stayed dark, since it also had the gateway.

**Cause.** A viewer server listened on all its ports or failed, and a part that cannot start ends its command.

**Fix.** It serves the other relays, and tries the port that is taken every second. That relay finds no server meanwhile, which the page already shows as a broken line to its viewers. Any other error, such as a wrong `viewer_host`, still ends the command.

**Test.** tests/viewers/test_taken_port.py, which failed without the fix.

**Cost.** At a first start too, a port that is taken is now a warning. The front port still sends that relay's viewers there.

# W1704: a controller seemed not to rejoin the store

A tester's controller once logged that it had left the store, and nothing for two minutes. Six restarts on starved cores were all back in 11 to 23 s, so it was not reproduced.
A return by a new founding was logged only with `-v`, which may be all that happened. It is now always logged.

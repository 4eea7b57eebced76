# X1: a keeper that died under a deputy started no node

The outside check killed a relays' keeper while the air's machine was lost. Its successor waited for a conductor to tell it the run and the site configurations, so the group was dark until the air's command returned. The same held for a head-end or a controller.

A keeper now leaves what it has been told in its launcher's memory. If a deputy carries that run, the next keeper starts every node from there, and a conductor that joins adopts them.

The page of the joining run also said that a promise was broken, where its audit did not. Its first sample took the whole age of the show for time in which those who were dark had been so.

Tests: the two named `test_x1_`.

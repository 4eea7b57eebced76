# E2066: five faults of the operator's page over IP

**Found by** a tester (a model), with six roofs at 1280x800.

| Fault | Cause | Fix |
|---|---|---|
| The player showed a 404. | The page knew only the addresses under `viewers`. | It falls back on the roof's backhaul address. Phones may not reach that, so `/links` does not print it. |
| The files to copy were out of sight. | They were under "Releases". | They stay at the top of the side panel. |
| "Links" was empty. | It listed only radio links. | It lists backhaul too. |
| "Drain anyway" took one click. | It shared a button with "Drain". | It asks first, and names who will go dark. |
| A notice was logged as "0 rows changed". | Only the emulator has events for orders. | The log follows the stored notices, and begins no line for an epoch that changes nothing. |

**Tests.** tests/web/test_page_over_ip.py, and `test_e2066_*` in tests/web.

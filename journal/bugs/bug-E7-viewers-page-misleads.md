# E7: the viewer's page said untrue things, and forgot what the viewer had done

**Found by** earlier checks from outside, by models. The first build of 0.3.0 mended each (viewer-page.md).

| What went wrong | Now | Test that names E7 |
|---|---|---|
| A fast link was called slow | The link is blamed only once it has been measured as too slow | `test_a_good_connection_is_never_blamed_when_the_viewer_wants_more` |
| "Measuring" for ever below the base rate | The page says that the link is too slow | `test_below_the_base_rate_it_says_so_and_recovers` |
| A pause by the system was undone | It lasts until a tap | `test_a_pause_from_the_system_lasts_until_a_tap` |
| The quality was forgotten, since each relay's port has its own storage | It is kept across relays | `test_the_choice_of_quality_holds_at_the_next_relay` |
| Another relay's access point "did not exist" | The relay sends the viewer to the front port | `test_a_relay_sends_another_relays_name_to_the_front_port` |
| A mistyped path gave a bare 404 | A page offers the nearest names | `test_a_wrong_link_offers_the_nearest_names` |

The first four tests fail with the scripts of 0.2.0's page, and the fifth without the redirect.

**Cost.** None.

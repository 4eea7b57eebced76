# W1034: a roof that only a dish feeds stayed lit when its feeder died

**Cause.** Video did not cross backhaul, so `import` made such a roof a gateway. Killing the hub that really feeds it then darkened the hub alone.

**Fix.** Video crosses backhaul (../backhaul.md), and the stand-ins are gone. A file that has them opens with ordinary relays in their place.

**Test.** `test_w1034_a_roof_that_only_a_dish_feeds_goes_dark_with_its_feeder`.

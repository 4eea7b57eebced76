"""What the words in summaries and reports mean."""

TERMS = {
    "rate": "The Mbps that an access point gets. All that it asks, unthinned, counts as the top rate.",
    "worst-served rate": "The lowest of the access points' mean rates, each taken while it was reachable.",
    "reachable": "The head-end is live, and live relays and usable links lead to a live gateway.",
    "dark": "Without the base layer, and so without a picture, whether reachable or not.",
    "outage": "A time for which an access point is dark although it is reachable.",
    "thinned": "A layer that is sent in fewer slots than its full size, and is worth that share of its Mbps.",
    "short": "The reachable access points that ask for a layer and do not get it whole.",
    "floor": "The number of layers that every reachable access point gets, if it asks for that many.",
    "rows changed": "The relays that were given a new parent, new slots or new control turns.",
    "bystanders": "Relays that lost a layer although they were not below the failure.",
    "unasked switches": "Changes in the layers that an access point gets, except those that it asked for.",
}

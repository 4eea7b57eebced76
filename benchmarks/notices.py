"""How long a notice takes from the order until every access point of a running cluster shows it.

    python -m benchmarks.notices URL [--times 10]

It asks `/notices` at each access point that the page's mesh has.
"""

import argparse
import json
import time
from urllib.parse import quote
from urllib.request import Request, urlopen


def get(url):
    with urlopen(url) as answer:
        return json.load(answer)


def order(url, text):
    body = json.dumps({"do": "notice", "text": text, "seconds": 60}).encode()
    get(Request(f"{url}/actions", body, {"Content-Type": "application/json"}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("--times", type=int, default=10)
    args = parser.parse_args()
    names = [point["id"] for point in get(f"{args.url}/mesh")["access_points"]]
    for number in range(args.times):
        text, began_s = {"en": f"Notice {number}"} if number % 2 == 0 else {}, time.monotonic()
        order(args.url, text)
        stored_s, waiting = time.monotonic() - began_s, names
        while waiting:
            shown = ([each["text"] for each in get(f"{args.url}/notices/{quote(at, '')}")] for at in waiting)
            waiting = [
                name for name, texts in zip(waiting, shown, strict=True) if texts != [text] * bool(text)
            ]
            time.sleep(0.02)
        what, shown_s = "shown" if text else "withdrawn", time.monotonic() - began_s
        print(f"stored after {stored_s:.2f} s, {what} at all {len(names)} after {shown_s:.2f} s")
        time.sleep(1.3)


if __name__ == "__main__":
    main()

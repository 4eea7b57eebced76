import random
from itertools import combinations

import pytest
from lanterncast.relay.erasure import MAX_SPAN, Decoder, encode

SIZE = 500


def stream(chance, count):
    """Full payloads, and short ones that end like padding."""
    odd = (b"\0", b"\1", b"a\1\0\0", bytes(SIZE), bytes(SIZE - 1))
    return [chance.choice(odd) if chance.random() < 0.2 else chance.randbytes(SIZE) for _ in range(count)]


def test_a_coded_packet_gives_back_whichever_one_is_missing_to_the_byte():
    packets = stream(random.Random(1), MAX_SPAN)
    body = encode(packets, 7, SIZE)
    for lost in range(MAX_SPAN):
        known, decoder = {seq: each for seq, each in enumerate(packets) if seq != lost}, Decoder(SIZE)
        decoder.add(0, MAX_SPAN - 1, body, known)
        assert decoder.solve(known) == [lost] and known[lost] == packets[lost]


def test_overlapping_spans_and_a_late_packet_are_solved_together():
    packets = stream(random.Random(2), 30)
    known, decoder = {seq: each for seq, each in enumerate(packets) if seq not in (5, 12, 25)}, Decoder(SIZE)
    decoder.add(0, 19, encode(packets[:20], 1, SIZE), known)
    decoder.add(10, 29, encode(packets[10:], 2, SIZE), known)
    assert decoder.solve(known) == [] and list(decoder.equations) == [5, 12]
    known[5] = packets[5]
    assert decoder.solve(known) == [12, 25] and [known[seq] for seq in range(30)] == packets


def solvable(holes, spans):
    """Those in some set of holes that as many spans cover, one each, without touching any other hole."""
    found = set()
    for size in range(1, len(spans) + 1):
        for chosen in combinations(sorted(spans, key=lambda span: span.stop), size):
            touched = {hole for hole in holes if any(hole in span for span in chosen)}
            left = set(touched)
            for span in chosen:
                left.discard(min((hole for hole in left if hole in span), default=None))
            found |= set() if left else touched
    return found


@pytest.mark.parametrize("seed", range(3))
def test_it_decodes_nearly_all_that_the_spans_allow_and_never_more(seed):
    chance, short = random.Random(seed), 0
    packets = stream(chance, 24)
    for _ in range(1000):
        holes, decoder = set(chance.sample(range(24), 4)), Decoder(SIZE)
        known = {seq: each for seq, each in enumerate(packets) if seq not in holes}
        spans = [range(chance.randrange(12), chance.randrange(13, 25)) for _ in range(chance.randrange(2, 6))]
        for span, serial in zip(spans, chance.sample(range(256), 5), strict=False):
            decoder.add(span[0], span[-1], encode(packets[span.start : span.stop], serial, SIZE), known)
        solved = set(decoder.solve(known))
        assert solved <= solvable(holes, spans) and all(known[seq] == packets[seq] for seq in solved)
        short += solved != solvable(holes, spans)
    assert short < 20

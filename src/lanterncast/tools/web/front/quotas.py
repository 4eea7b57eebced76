"""How many requests of one kind the front port takes on."""

from dataclasses import dataclass

REQUESTS_PER_S = 200
"""Also the most in one burst."""


@dataclass
class Quota:
    spent_until_s: float = 0

    def take(self, now_s: float) -> bool:
        if self.spent_until_s > now_s:
            return False
        self.spent_until_s = max(self.spent_until_s, now_s - 1) + 1 / REQUESTS_PER_S
        return True

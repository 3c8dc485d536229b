"""The values of mass quotes."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from .events import Outcome
from .messages import MassQuoteEntry, QuoteRejected

BID_QUOTE_ID = 9_000_000_000_000_000_001
"""The `order_id` of a session's bid quote in any instrument."""
OFFER_QUOTE_ID = BID_QUOTE_ID + 1
"""The `order_id` of its offer quote."""
_MAX_ENTRY_COUNT = 256


@dataclass(frozen=True)
class QuoteResult:
    """What has become of some entries of one partition."""

    entries: tuple[MassQuoteEntry, ...]
    outcome: Outcome
    """Unless it is `MassQuoteApplied`, none of `entries` has had an effect."""
    rejections: tuple[QuoteRejected, ...]
    """The invalid sides, which now have no quote. `entry_index` refers to `entries`."""


def split_entries(
    entries: Iterable[MassQuoteEntry], get_partition: Callable[[str], int]
) -> Iterator[tuple[MassQuoteEntry, ...]]:
    """Yields the entries of each mass quote. Those of one instrument keep their order."""
    parts: dict[int, list[MassQuoteEntry]] = {}
    for entry in entries:
        parts.setdefault(get_partition(entry.symbol), []).append(entry)
    for part in parts.values():
        for start in range(0, len(part), _MAX_ENTRY_COUNT):
            yield tuple(part[start : start + _MAX_ENTRY_COUNT])

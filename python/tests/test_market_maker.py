"""The example market maker's inventory limit, without a venue."""

import itertools
import runpy
from pathlib import Path
from types import SimpleNamespace

EXAMPLE = SimpleNamespace(**runpy.run_path(Path(__file__).parents[1] / "examples/market_maker.py"))


def test_stays_within_the_inventory_limit_whenever_its_bids_are_filled():
    instrument, peak_inventory = SimpleNamespace(symbol="AAPL", tick_size=1, lot_size=1), 0
    # In each round the bid is filled while the next entry is in flight, after it, or both.
    for rounds in itertools.product(itertools.product([False, True], repeat=2), repeat=7):
        series, resting_quantity = EXAMPLE.Series(1000, instrument), 0
        for is_filled_in_flight, is_filled_afterwards in rounds:
            entry = series.create_entry()
            series.inventory += resting_quantity * is_filled_in_flight
            series.last_entry = entry
            series.inventory += entry.bid_quantity * is_filled_afterwards
            resting_quantity = entry.bid_quantity * (not is_filled_afterwards)
        peak_inventory = max(peak_inventory, series.inventory)

    assert peak_inventory == EXAMPLE.MAX_INVENTORY_LOTS

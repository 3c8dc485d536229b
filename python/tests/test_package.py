"""The parts of the client that need no cluster."""

import asyncio
import json
import shutil
import subprocess
import sys

import generate_messages
import pytest

from lotus_exchange import (
    ConnectionOptions,
    Credentials,
    DropCopySubscriber,
    ExpiredError,
    InDoubtError,
    OrderBook,
    ProtocolError,
    SessionPosition,
    Side,
    TimeInForce,
    Voided,
    channels,
    format_price,
    get_partition,
    messages,
    parse_price,
)
from lotus_exchange.codec import encode_message, take_message
from lotus_exchange.connection import Connection
from lotus_exchange.fields import Layout
from lotus_exchange.ledger import Ledger

CREDENTIALS = Credentials(1, "ab" * 32)
CANCEL = {"request_id": 1, "symbol": "AAPL", "expiry": 0, "order_id": 2, "side": Side.BUY}


def test_generated_messages_match_the_schema():
    is_current = generate_messages.OUTPUT_FILE.read_text() == generate_messages.generate_module()
    assert is_current, "the schema has changed: run python/generate_messages.py"


def test_pip_installs_a_typed_package_that_needs_only_the_standard_library(tmp_path):
    source = shutil.copytree(generate_messages.DIRECTORY, tmp_path / "source")
    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation"]
    subprocess.run([*pip, "--target", tmp_path / "site", source], check=True)

    command = [sys.executable, "-E", "-S", "-c", "from lotus_exchange import Session"]
    subprocess.run(command, cwd=tmp_path / "site", check=True)
    assert (tmp_path / "site/lotus_exchange/py.typed").exists()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("symbol", "S" * 33),
        ("symbol", "LONG,WITH,COMMAS"),
        ("order_id", -1),
        ("order_id", 1.5),
        ("order_id", None),
        ("side", TimeInForce.DAY),
        ("side", 1),
    ],
)
def test_refuses_to_encode_a_value_inexactly(name, value):
    with pytest.raises(ValueError, match=f"not a valid {name}"):
        encode_message(messages.Cancel(**CANCEL | {name: value}))


def test_decodes_only_complete_frames_and_skips_fields_of_later_versions():
    expected = messages.Cancel(**CANCEL)
    frame = bytearray(encode_message(expected) + b"new")
    frame[0] += 3
    frame[2] += 3

    assert all(take_message(frame[:length]) is None for length in range(len(frame)))
    assert (take_message(frame), frame) == (expected, b"")


def test_raises_only_protocol_error_for_a_corrupted_frame():
    entry = messages.ChannelInfoEntry(ip_address=bytes(16), port=1)
    logout = messages.Logout(value=0, reason=messages.LogoutReason.MOVE, text="é")
    error_count = 0
    for message in (logout, messages.ChannelInfo(partition=0, addresses=(entry,))):
        frame = encode_message(message)
        for index in range(len(frame)):
            for byte in range(256):
                try:
                    take_message(bytearray([*frame[:index], byte, *frame[index + 1 :]]))
                except ProtocolError:
                    error_count += 1
    assert error_count > 1000


def test_converts_prices_exactly():
    assert [parse_price(text) for text in ("101.25", "7", "0.000100")] == [1012500, 70000, 1]
    assert [format_price(price) for price in (1012500, 70000, 1)] == ["101.25", "7.00", "0.0001"]
    with pytest.raises(ValueError, match="at most 4 decimals"):
        parse_price("1.00001")


def test_computes_the_partitions_of_the_specification():
    symbols = ("A", "AAPL", "BTC/USD", "ZZZZZZZZ", "*12")
    assert [get_partition(symbol, 1000) for symbol in symbols] == [255, 402, 988, 15, 12]


def test_keeps_the_secret_out_of_text_and_off_unencrypted_networks():
    login = messages.FeedLogin(protocol_version=1, session=1, secret=CREDENTIALS.get_secret_bytes())
    assert "ab" not in f"{login} {ConnectionOptions(['127.0.0.1:1'], CREDENTIALS)}"
    with pytest.raises(ValueError, match=r"^a secret must be 64 hexadecimal digits$"):
        Credentials(1, "ab" * 31)
    with pytest.raises(ValueError, match="ca_file or is_private_network"):
        ConnectionOptions(["192.0.2.1:7001"], CREDENTIALS)


def test_rejects_an_empty_ca_file():
    with pytest.raises(ValueError, match="ca_file is empty"):
        ConnectionOptions(["127.0.0.1:1"], CREDENTIALS, ca_file="")


async def test_treats_a_listed_address_that_needs_encryption_as_unreachable(monkeypatch):
    monkeypatch.setattr("lotus_exchange.connection.Stream", None)
    options = ConnectionOptions(["127.0.0.1:1"], CREDENTIALS)
    with pytest.raises(ConnectionError, match="is remote"):
        await Connection.open(options, "192.0.2.1:7002")


async def test_resumes_a_drop_copy_from_a_position_that_was_saved_as_json():
    options = ConnectionOptions(["127.0.0.1:1"], CREDENTIALS)
    subscriber = DropCopySubscriber(options, json.loads(json.dumps({0: 7})))
    assert subscriber._list_first_numbers(1) == {0: 8}


def test_book_rejects_a_gap_and_an_unknown_order():
    book = OrderBook("A")
    header = {"number": 1, "timestamp": 0, "symbol": "A"}
    with pytest.raises(ProtocolError, match="does not follow"):
        book.apply_message(messages.FeedUnchanged(**header, sequence=2))
    with pytest.raises(ProtocolError, match="has no order"):
        book.apply_message(messages.FeedDeleted(**header, sequence=1, reference=1))
    assert book.last_sequence == 0


def test_book_starts_an_instrument_that_is_listed_in_a_generation():
    book, generation = OrderBook("A"), 1_800_000_000_000_000
    header = {"number": 1, "timestamp": 0, "symbol": "A"}
    book.apply_message(messages.FeedUnchanged(**header, sequence=generation + 1))
    with pytest.raises(ProtocolError, match="does not follow"):
        book.apply_message(messages.FeedUnchanged(**header, sequence=generation + 3))


def create_report(number, request_id):
    reason = messages.RejectReason.HALTED
    return messages.Rejected(
        number=number, timestamp=0, symbol="*0", request_id=request_id, order_id=1, reason=reason
    )


def create_cancel(request_id, symbol, order_id=1):
    return messages.Cancel(
        request_id=request_id, symbol=symbol, expiry=0, order_id=order_id, side=Side.BUY
    )


def create_replay_complete(last_report_number):
    return messages.ReplayComplete(
        partition=0, last_report_number=last_report_number, generation_id=0
    )


@pytest.mark.parametrize(
    "message",
    [
        create_report(1, request_id=1),
        messages.ReportsExpired(partition=0, last_report_number=5),
        messages.GenerationStarted(partition=0, last_number=0, generation=1 << 50),
        create_replay_complete(0),
    ],
)
def test_takes_any_part_of_a_replay_as_proof_of_the_attach(message):
    ledger = Ledger(SessionPosition())
    ledger.accept_login(1, first_request_id=1)
    ledger.handle_message(message)
    assert ledger.has_attached


def test_sends_the_generation_id_of_each_position():
    ledger = Ledger(SessionPosition(last_report_numbers=[0, 9], generation_ids=[0, 7]))
    ledger.accept_login(2, first_request_id=1)
    ledger.handle_message(
        messages.GenerationStarted(partition=0, last_number=0, generation=1 << 50, generation_id=5)
    )
    assert [entry.generation_id for entry in ledger.begin_login()] == [5, 7]

    options = ConnectionOptions(["127.0.0.1:1"], CREDENTIALS)
    subscriber = DropCopySubscriber(options, {"0": 9}, generation_ids={"0": 7})
    request = subscriber._create_request(channels.Channel(0, 10, channels.Backoff()))
    assert (request.from_number, request.generation_id) == (10, 7)


async def test_voids_only_earlier_requests_that_their_partition_did_not_replay():
    ledger = Ledger(SessionPosition())
    ledger.accept_login(2, first_request_id=1)
    replayed, lost, other_partition, current = (asyncio.Future() for _ in range(4))
    ledger.add_request(create_cancel(1, "*0"), replayed)
    ledger.add_request(create_cancel(2, "*0"), lost)
    ledger.add_request(create_cancel(3, "*1"), other_partition)
    assert [entry.is_urgent for entry in ledger.begin_login()] == [True, True]
    ledger.add_request(create_cancel(4, "*0"), current)

    ledger.handle_message(create_report(1, request_id=1))
    for message in (create_report(1, 2), create_report(3, 2), create_replay_complete(2)):
        with pytest.raises(ProtocolError):
            ledger.handle_message(message)
    assert not lost.done()
    ledger.handle_message(create_report(2, request_id=4))
    ledger.handle_message(create_replay_complete(2))

    assert (replayed.result(), lost.result()) == (create_report(1, 1), Voided(2))
    ledger.abandon_requests(OSError())
    assert all(
        isinstance(future.exception(), InDoubtError) for future in (other_partition, current)
    )


async def test_waits_for_a_silent_replica_before_it_reports_an_expiry(monkeypatch):
    options = ConnectionOptions(["127.0.0.1:1"], CREDENTIALS)
    subscriber, channel = DropCopySubscriber(options), channels.Channel(0, 1, channels.Backoff())
    subscriber._replicas = [["expired", "silent"]]
    monkeypatch.setattr(subscriber, "_move_channel", lambda _: None)

    def handle_expiry(now):
        with monkeypatch.context() as patch:
            patch.setattr("time.monotonic", lambda: now)
            subscriber._handle_expiry(channel, "expired")

    handle_expiry(100)
    handle_expiry(103.9)
    with pytest.raises(ExpiredError):
        handle_expiry(104)


async def test_takes_no_report_of_the_process_that_saved_its_position_as_an_outcome():
    ledger, outcome = Ledger(SessionPosition(last_request_id=2**62)), asyncio.Future()
    ledger.accept_login(1, first_request_id=2**55)
    ledger.add_request(create_cancel(ledger.assign_request_id(), "*0"), outcome)
    ledger.begin_login()

    ledger.handle_message(create_report(1, request_id=2**62 + 1))
    ledger.handle_message(create_replay_complete(1))

    assert outcome.result() == Voided(2**55)


async def test_does_not_void_a_request_whose_report_may_have_expired():
    ledger, outcome = Ledger(SessionPosition()), asyncio.Future()
    ledger.accept_login(1, first_request_id=1)
    ledger.add_request(create_cancel(1, "*0"), outcome)
    ledger.begin_login()

    ledger.handle_message(messages.ReportsExpired(partition=0, last_report_number=5))
    ledger.handle_message(create_replay_complete(5))

    assert isinstance(outcome.exception(), InDoubtError)


async def test_takes_the_outcome_that_follows_expired_reports():
    ledger, outcome = Ledger(SessionPosition()), asyncio.Future()
    ledger.accept_login(1, first_request_id=1)
    ledger.add_request(create_cancel(1, "*0"), outcome)
    ledger.begin_login()

    ledger.handle_message(messages.ReportsExpired(partition=0, last_report_number=5))
    ledger.handle_message(create_report(6, request_id=1))

    assert outcome.result() == create_report(6, request_id=1)


def test_decodes_appended_fields_and_the_blocks_of_a_release_without_them():
    layout = Layout(messages.RiskState)
    wide_block = bytes(111) + (2**70).to_bytes(16, "little") + bytes(16)

    assert layout.decode_block(wide_block)["open_excess"] == 2**70
    assert layout.decode_block(bytes(95))["open_excess"] == 0

"""`to-kafka` makes good an aborted result whose records compaction has removed."""

import pytest
from confluent_kafka import Message
from conftest import Cluster, eventually
from model_broker import ModelBroker
from services import Connect, Connector
from services import connect as connect
from test_kafka import on
from test_kafka_model import broker as broker
from test_kafka_model import paired

from roundhouse import Client

DOUBTS = "roundhouse-pairs-doubts"


class Story:
    """A topic of results, and a consumer without `read_committed` that reads each aborted one just before it goes."""

    def __init__(self, cluster: Cluster, broker: ModelBroker, connect: Connect) -> None:
        self.cluster, self.broker, self.connect = cluster, broker, connect
        self.seen: list[Message] = []
        broker.create("pairs")

    def start(self, *flags: str) -> Connector:
        # Notes must stay out of transactions, also if the user names those.
        words = ("to-kafka", *on(self.broker, "pairs"), *flags)
        return self.connect(self.cluster, *words, ROUNDHOUSE_KAFKA_TRANSACTIONAL_ID="mine")

    def read_on(self) -> list[Message]:
        last = (self.seen[-1].offset() or 0) if self.seen else -1
        fresh = [it for it in self.broker.read("pairs", isolation="read_uncommitted") if (it.offset() or 0) > last]
        self.seen += fresh
        return fresh

    def write_result(self) -> Connector:
        connector = self.start()
        eventually("a result", lambda: connector.metric("batch"))
        return connector

    def break_off(self, connector: Connector | None = None) -> None:
        self.broker.loses_commits = True
        connector, partition = connector or self.start(), self.broker.topics["pairs"][0]
        eventually("its records", lambda: partition.open_from is not None and self.has_summary(partition.open_from))
        connector.kill()
        self.broker.write_markers(is_commit=False)
        aborted = partition.aborted[-1][:-1]
        partition.batches = [batch for batch in partition.batches if batch[0].start not in aborted]
        self.broker.loses_commits = False
        self.compact_notes()

    def has_summary(self, start: int) -> bool:
        self.read_on()
        return any(it.key() == b"summary" and (it.offset() or 0) >= start for it in self.seen)

    def compact_notes(self) -> None:
        if DOUBTS in self.broker.topics:
            kept = {record.key(): record.offset() for record in self.broker.read(DOUBTS)}.values()
            notes = self.broker.topics[DOUBTS][0]
            notes.batches = [batch for batch in notes.batches if any(offset in batch[0] for offset in kept)]


@pytest.fixture
def story(cluster: Cluster, broker: ModelBroker, connect: Connect) -> Story:
    return Story(cluster, broker, connect)


@pytest.mark.parametrize("failing_creation_count", [0, 1])
def test_an_aborted_pair_is_withdrawn_although_it_has_been_compacted_away(
    client: Client, story: Story, failing_creation_count: int
) -> None:
    story.broker.failing_creation_count = failing_creation_count
    client.matching(after=client.insert("compat", [(2, 40)]))
    story.break_off()
    assert paired(story.seen) == {2: 40}
    client.matching(after=client.delete("compat", [(2, 40)]))
    story.write_result()
    assert not paired(story.seen + story.broker.read("pairs"))


def test_nothing_stays_of_several_large_results_that_were_broken_off_in_a_row(client: Client, story: Story) -> None:
    client.matching(after=client.insert("compat", [(1, 1), (2, 2)]))
    running: Connector | None = story.write_result()
    story.broker.loses_commits = True
    client.matching(after=client.delete("compat", [(1, 1)]))
    story.break_off(running)
    client.insert("compat", [(1, 1)])
    for first in (10_000, 20_000):
        edges = [(load, load) for load in range(first, first + 2_500)]
        client.matching(after=client.insert("compat", edges))
        story.break_off()
        assert len(paired(story.seen)) == 2_502
        client.matching(after=client.delete("compat", edges))
    story.write_result()
    story.read_on()
    assert paired(story.seen) == paired(story.broker.read("pairs")) == {1: 1, 2: 2}


def test_a_result_of_which_nothing_was_sent_withdraws_nothing(client: Client, story: Story) -> None:
    client.matching(after=client.insert("compat", [(1, 1)]))
    connector = story.write_result()
    story.broker.denied.add(("pairs", "write"))
    client.insert("compat", [(2, 2)])
    eventually("its note", lambda: len(story.broker.read(DOUBTS)) > 1)
    connector.kill()
    client.matching(after=client.delete("compat", [(2, 2)]))
    story.broker.denied.clear()
    story.write_result()
    assert {record.key() for record in story.broker.read("pairs")} == {b"1", b"summary"}


def test_a_committed_result_is_not_repeated_and_its_notes_do_not_pile_up(client: Client, story: Story) -> None:
    def live_note_count() -> int:
        return sum(map(bool, {record.key(): record.value() for record in story.broker.read(DOUBTS)}.values()))

    connector = story.start()
    for load in range(3):
        client.insert("compat", [(load, load)])
        eventually("the pair", lambda: load in paired(story.broker.read("pairs")))  # noqa: B023
    assert live_note_count() == 1
    connector.kill()
    story.read_on()
    story.write_result()
    assert {record.key() for record in story.read_on()} == {b"summary"}
    eventually("the old run's note to go", lambda: live_note_count() == 0)


@pytest.mark.parametrize("right", ["create", "describe", "read", "write"])
def test_it_writes_nothing_without_a_right_to_the_second_topic_unless_no_consumer_needs_that(
    client: Client, story: Story, right: str
) -> None:
    story.broker.creates_topics = False
    if right != "create":
        story.broker.create(DOUBTS)
        story.broker.denied.add((DOUBTS, right))
    client.matching(after=client.insert("compat", [(2, 40)]))
    assert "--committed-only" in story.start().failure()
    assert not story.read_on()
    connector = story.start("--committed-only")
    eventually("a result", lambda: connector.metric("batch"))
    assert paired(story.broker.read("pairs")) == {2: 40} and connector.metric("retries_total") == 0


@pytest.mark.parametrize("knows_creation", [True, False])
def test_it_writes_nothing_that_it_cannot_note_although_no_right_would_help(
    client: Client, story: Story, knows_creation: bool
) -> None:
    story.broker.knows_creation = knows_creation
    if knows_creation:
        story.broker.create(DOUBTS)
        story.broker.denied.add((DOUBTS, "pass validation"))
    client.matching(after=client.insert("compat", [(2, 40)]))
    assert "--committed-only" in story.start().failure()
    assert not story.read_on()
    connector = story.start("--committed-only")
    eventually("a result", lambda: connector.metric("batch"))
    assert paired(story.broker.read("pairs")) == {2: 40} and connector.metric("retries_total") == 0


def test_brokers_that_insist_on_larger_segments_get_the_second_topic_all_the_same(client: Client, story: Story) -> None:
    story.broker.invalid_setting = "segment.bytes"
    client.matching(after=client.insert("compat", [(2, 40)]))
    assert story.write_result().metric("retries_total") == 0
    assert story.broker.read(DOUBTS)


def test_it_names_the_remedies_while_the_second_topic_cannot_be_created(client: Client, story: Story) -> None:
    story.broker.invalid_setting = "cleanup.policy"
    client.matching(after=client.insert("compat", [(2, 40)]))
    connector = story.start()
    eventually("its advice", lambda: "by hand" in connector.output and "--committed-only" in connector.output)
    story.broker.create(DOUBTS)
    eventually("a result", lambda: connector.metric("batch"))

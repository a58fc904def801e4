"""The tests of a module share one cluster, and each loads its own files."""

import json

import pytest

BARRIER = "\u2063"


class LoadedDocument:
    def __init__(self, cluster, document_id):
        self.client = cluster.client
        self.id = str(document_id)
        self.passages = [
            json.loads(line) for line in cluster.run_command("document", self.id).stdout.split("\n")[:-1]
        ]
        self.texts = [passage["text"].replace(BARRIER, "") for passage in self.passages]

    def has_phrase(self, *phrases):
        """Whether one passage has all the phrases."""
        return self.client.count_passages({"document": self.id}, contains=list(phrases)) != 0

    def list_missed(self, phrases):
        return [phrase for phrase in phrases if not self.has_phrase(phrase)]

    def list_values(self, field):
        return [passage.get(field) for passage in self.passages]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, etcd_members=1)


@pytest.fixture
def read_document(cluster):
    return lambda document_id: LoadedDocument(cluster, document_id)


@pytest.fixture
def load_file(cluster, read_document):
    def load(path):
        cluster.run_command("load", "--documents", path)
        return read_document(path)

    return load


@pytest.fixture
def load_refused_file(cluster):
    """Returns the diagnostics, which must name the file. Nothing may be stored."""

    def load(path, **options):
        passage_count = cluster.client.count_passages()
        result = cluster.run_command("load", "--documents", path, check=False, **options)
        assert result.returncode == 1 and path.name in result.stderr
        assert cluster.client.count_passages() == passage_count
        return result.stderr

    return load

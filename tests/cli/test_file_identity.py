"""`load --documents` changes only the document of the named file, and copies none outside its wall."""

import gzip
import json
import shutil

import pytest
from support.client import Client
from support.documents import make_clauses
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("file_identity")

CONTRACT = "\n\n".join(make_clauses(6, "Acme"))
AMENDED_CONTRACT = CONTRACT.replace("lot 3", "lot 33")


class Workspace:
    """A directory of files, and an admin's access to a cluster."""

    def __init__(self, cluster, admin_secret, directory):
        self.cluster = cluster
        self.admin_secret = admin_secret
        self.directory = directory
        self.admin = Client(cluster.urls[0], headers={"Authorization": f"Bearer {admin_secret}"})

    def write_file(self, name, text):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(text.encode()) if name.endswith(".gz") else text.encode())

    def load_files(self, *arguments, directory=".", check=True, api_key=None, **metadata):
        flags = [f"--metadata={field}={value}" for field, value in metadata.items()]
        flags += ["--api-key", api_key or self.admin_secret]
        return self.cluster.run_command(
            "load", "--documents", *arguments, *flags, cwd=self.directory / directory, check=check
        )

    def expect_refusal(self, *arguments, **options):
        """Return the standard error of a load that fails and changes nothing."""
        stored_passages = list(self.admin.list_passages())
        result = self.load_files(*arguments, check=False, **options)
        assert result.returncode == 1 and list(self.admin.list_passages()) == stored_passages
        return result.stderr

    def write_document(self, document_id, text, **metadata):
        """Store a document without a source, as the API and earlier releases do."""
        line = {"id": document_id, "text": text, "metadata": metadata}
        assert self.admin.send_request("POST", "/v1/documents", line).expect_json()["errors"] == []

    def list_texts(self, client):
        return [passage["text"] for passage in self.admin.list_passages({"client": client})]

    def create_key(self, name, role, **deny):
        body = {"name": name, "role": role, "deny": deny}
        return self.admin.send_request("POST", "/v1/keys", body).expect_json()["secret"]


def create_admin_key(cluster):
    return cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()


@pytest.fixture(scope="module")
def cluster_and_secret(start_module_cluster):
    cluster = start_module_cluster()
    return cluster, create_admin_key(cluster)


@pytest.fixture
def workspace(cluster_and_secret, tmp_path):
    workspace = Workspace(*cluster_and_secret, tmp_path)
    workspace.admin.load_passages(
        [{"id": each["id"], "delete": True} for each in workspace.admin.list_passages()]
    )
    return workspace


@pytest.mark.parametrize("path", [".", "nda.txt", "{root}/globex"])
@pytest.mark.parametrize("metadata", [{}, {"client": "globex"}, {"client": "acme"}], ids=str)
def test_second_directory_does_not_overwrite_a_file_with_the_same_name(workspace, path, metadata):
    for client in ("acme", "globex"):
        workspace.write_file(f"{client}/nda.txt", f"Binds {client}.")
    workspace.load_files(".", directory="acme", client="acme")
    message = workspace.expect_refusal(path.format(root=workspace.directory), directory="globex", **metadata)
    assert "parent directory" in message and "--amend" in message
    workspace.load_files("globex", client="globex")
    assert [workspace.list_texts(client) for client in ("acme", "globex")] == [
        ["Binds acme."],
        ["Binds globex."],
    ]


def test_amend_flag_transfers_documents_to_a_moved_directory(workspace):
    workspace.write_file("old/nda.txt", "Version 1.")
    workspace.load_files(".", directory="old", client="acme")
    shutil.move(workspace.directory / "old", workspace.directory / "new")
    for text, flags in (("Version 2.", ["--amend"]), ("Version 3.", [])):
        workspace.write_file("new/nda.txt", text)
        workspace.load_files(".", *flags, directory="new")
        assert workspace.list_texts("acme") == [text]


@pytest.mark.parametrize("has_source", [True, False])
def test_amend_flag_replaces_no_document_if_the_file_has_its_own(workspace, has_source):
    for client in ("acme", "globex"):
        workspace.write_file(f"{client}/nda.txt", f"Binds {client}.")
    if has_source:
        workspace.load_files(".", directory="acme", client="acme")
    else:
        workspace.write_document("./nda.txt", "Binds acme.", client="acme")
    workspace.load_files("globex", client="globex")
    for flags in (["--amend"], []):
        message = workspace.expect_refusal(".", *flags, directory="globex", client="globex")
        assert '"globex/nda.txt"' in message and "--amend" not in message


def test_redirected_link_does_not_overwrite_the_document_of_its_old_target(workspace):
    link = workspace.directory / "current"
    for client, load in (("acme", workspace.load_files), ("globex", workspace.expect_refusal)):
        workspace.write_file(f"{client}/nda.txt", f"Binds {client}.")
        link.unlink(missing_ok=True)
        link.symlink_to(client)
        load(link, client=client)


def test_document_without_a_source_takes_that_of_an_unchanged_file(workspace):
    # Another release may have split the text differently.
    for index, text in enumerate(CONTRACT.split(" shall ", 1)):
        workspace.admin.put_passage(
            f"nda.txt#{index}", "shall " * index + text, {"document": "nda.txt", "client": "acme"}
        )
    for client in ("acme", "globex"):
        workspace.write_file(f"{client}/nda.txt", CONTRACT)
    for metadata in ({"client": "globex"}, {"matter": "9"}):
        assert "--amend" in workspace.expect_refusal("nda.txt", directory="globex", **metadata)
    workspace.load_files("nda.txt", directory="acme", client="acme")
    workspace.expect_refusal("nda.txt", directory="globex")
    workspace.write_file("acme/nda.txt", "Version 2.")
    workspace.load_files("nda.txt", directory="acme")
    assert workspace.list_texts("acme") == ["Version 2."]


@pytest.mark.parametrize(
    "text",
    ["Binds globex.", AMENDED_CONTRACT, "\n\n".join(make_clauses(5, "Acme"))],
    ids=["other", "template", "shorter"],
)
def test_document_without_a_source_needs_the_amend_flag_for_another_text(workspace, text):
    workspace.write_document("nda.txt", CONTRACT, client="acme")
    workspace.write_file("nda.txt", text)
    for metadata in ({}, {"client": "acme"}):
        assert "--amend" in workspace.expect_refusal("nda.txt", **metadata)
    workspace.load_files("nda.txt", "--amend")
    assert "\n\n".join(workspace.list_texts("acme")) == text


def test_link_to_a_file_does_not_relabel_its_target(workspace):
    workspace.write_file("acme/master.txt", "Master agreement.")
    (workspace.directory / "globex").mkdir()
    (workspace.directory / "globex/master.txt").symlink_to("../acme/master.txt")
    for client in ("acme", "globex") * 2:
        workspace.load_files(workspace.directory / client, client=client)
    assert workspace.list_texts("acme") == workspace.list_texts("globex") == ["Master agreement."]


@pytest.mark.parametrize(
    ("path", "file_name"),
    [
        ("[2024]", "[2024]/nda.txt"),
        ("[2024,nda.txt]", "[2024,nda.txt]/a.txt"),
        ("link/../nda.txt", "globex/nda.txt"),
    ],
)
def test_argument_changes_only_the_document_of_the_file_that_it_names(workspace, path, file_name):
    for name in ("nda.txt", "2024/nda.txt"):
        workspace.write_file(name, "Binds acme.")
    workspace.write_file(file_name, "Binds globex.")
    (workspace.directory / "globex/round-2").mkdir(parents=True)
    (workspace.directory / "link").symlink_to("globex/round-2")
    workspace.load_files("nda.txt", "2024", client="acme")
    workspace.load_files(path, client="globex")
    assert workspace.list_texts("acme") == ["Binds acme."] * 2
    assert workspace.list_texts("globex") == ["Binds globex."]


@pytest.mark.parametrize("has_source", [True, False])
@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("signed/lease.txt", CONTRACT),
        ("Copy.md", "\ufeff" + CONTRACT.replace("\n", "\r\n")),
        ("signed/lease-2.txt", AMENDED_CONTRACT),
        ("excerpt.txt", make_clauses(6, "Acme")[2]),
        ("inbox/lease.txt.gz", "Rewritten entirely."),
        ("inbox/lease.docx.txt", "Wrapped differently."),
        ("inbox/lease.PDF.txt", "Wrapped differently."),
    ],
    ids=["moved", "crlf", "amended", "excerpt", "compressed", "from_docx", "from_pdf"],
)
def test_copy_needs_the_fields_of_the_stored_document(workspace, has_source, name, text):
    workspace.write_file("inbox/lease.txt", CONTRACT)
    if has_source:
        workspace.load_files("inbox", client="acme")
    else:
        workspace.write_document("inbox/lease.txt", CONTRACT, client="acme")
    workspace.write_file(name, text)
    for metadata in ({}, {"state": "signed"}):
        message = workspace.expect_refusal(name, **metadata)
        assert '"inbox/lease.txt"' in message and "--metadata client=" in message
    workspace.load_files(name, client="acme")


def test_rewritten_file_is_recognized_after_a_load_through_a_link(workspace):
    workspace.write_file("inbox/lease.txt", "Version 1.")
    (workspace.directory / "link.txt").symlink_to("inbox/lease.txt")
    workspace.load_files("link.txt", client="acme")
    workspace.write_file("inbox/lease.txt", "Version 2.")
    assert '"link.txt"' in workspace.expect_refusal("inbox")


def test_contracts_from_one_template_need_only_the_fields_of_walls(workspace):
    workspace.create_key("outside-matter", "read", matter=7)
    for index in range(40):
        workspace.write_file(f"first/{index}.txt", f"{CONTRACT} Party {index}.")
    workspace.write_file("second.txt", f"{CONTRACT} Second party.")
    workspace.load_files("first", client="acme", review="clear")
    workspace.load_files("second.txt", client="globex", matter=7)
    workspace.load_files("first", "second.txt")
    workspace.write_file("third.txt", f"{AMENDED_CONTRACT} Second party.")
    assert "metadata.matter" in workspace.expect_refusal("third.txt", client="globex")


def test_renamed_version_needs_a_field_that_no_wall_uses_yet(workspace):
    workspace.write_document("lease.txt", CONTRACT, party="acme", review="clear")
    workspace.write_file("lease-v2.txt", AMENDED_CONTRACT)
    assert "metadata.party" in workspace.expect_refusal("lease-v2.txt", review="open")
    workspace.load_files("lease-v2.txt", party="acme", review="open")


def test_copy_is_recognized_in_the_passages_of_release_5c69bda(workspace):
    clauses = [f"{index}. The Supplier shall deliver lot {index} by the end of May." for index in range(1, 9)]
    # That release ended no passage before 80 bytes.
    for index in range(4):
        text = "\n\n".join(clauses[2 * index : 2 * index + 2])
        workspace.admin.put_passage(f"lease.txt#{index}", text, {"document": "lease.txt", "client": "acme"})
    workspace.write_file("copy.txt", "\n\n".join(clauses))
    assert '"lease.txt"' in workspace.expect_refusal("copy.txt")


def test_unchanged_file_is_accepted_while_its_template_is_stored_in_two_splits(workspace):
    clauses = [f"{index}. The Supplier shall deliver lot {index} by the end of May." for index in range(1, 9)]
    names = [f"lease-{index:02}.txt" for index in range(20)]
    for name in names:
        workspace.write_file(name, "\n\n".join(clauses))
        for index in range(4):
            text = "\n\n".join(clauses[2 * index : 2 * index + 2])
            workspace.admin.put_passage(f"{name}#{index}", text, {"document": name, "client": "acme"})
    workspace.load_files(names[0], "--amend", review="clear")
    workspace.load_files(*names[1:])
    assert len(workspace.list_texts("acme")) == len(names) * len(clauses)


def test_copy_is_recognized_in_the_passages_of_release_183e2a3(workspace):
    clauses = [
        f"{index}. The Supplier shall deliver\n\n{index}\n\fthe {item} in May."
        for index, item in enumerate(["bolts", "nuts", "pipes", "valves", "pumps", "seals"], 1)
    ]
    # That release marked no page numbers.
    for index, clause in enumerate(clauses):
        metadata = {"document": "lease.txt", "client": "acme"}
        workspace.admin.put_passage(f"lease.txt#{index}", clause.replace("\f", "\n"), metadata)
    for name in ("copy.txt", "lease.txt"):
        workspace.write_file(name, "\n\n".join(clauses))
    assert '"lease.txt"' in workspace.expect_refusal("copy.txt")
    workspace.load_files("lease.txt")
    assert workspace.admin.count_passages({"client": "acme"}, contains=["deliver the"]) == len(clauses)
    assert '"lease.txt"' in workspace.expect_refusal("copy.txt")


def test_unchanged_file_replaces_passages_that_were_cut_between_other_characters(workspace):
    clauses = ["甲方应当按期付款。", "乙方应当按期交货。"]
    for index, clause in enumerate(clauses):
        workspace.admin.put_passage(f"lease.txt#{index}", clause, {"document": "lease.txt"})
    workspace.write_file("lease.txt", clauses[0] * 2)
    assert "would change its text" in workspace.expect_refusal("lease.txt")
    workspace.write_file("lease.txt", "".join(clauses))
    workspace.load_files("lease.txt")
    assert workspace.admin.get_passage("lease.txt#0")["text"] == "".join(clauses)


@pytest.mark.parametrize(
    ("stored_name", "name", "directory"),
    [
        ("deed.txt", "deed.docx.txt", "room"),
        ("deed.txt", "room/deed.docx.txt", "."),
        ("deed.docx.txt", "deed.txt", "room"),
        ("deed.DOCX.txt", "deed.pdf.txt", "room"),
        ("deed.txt.gz", "deed.pdf.txt", "room"),
    ],
)
@pytest.mark.parametrize("wall_field", ["client", "document"])
def test_file_that_is_converted_again_stays_behind_its_wall(
    workspace, stored_name, name, directory, wall_field
):
    workspace.write_file(f"room/{stored_name}", CONTRACT)
    if wall_field == "client":
        workspace.load_files(stored_name, directory="room", client="acme")
    else:
        workspace.load_files(stored_name, directory="room")
        workspace.create_key(f"outside-{workspace.directory.name}", "read", document=stored_name)
    workspace.write_file(f"{directory}/{name}", CONTRACT.replace(" ", "  "))
    assert f'"{stored_name}"' in workspace.expect_refusal(name, directory=directory)


def test_copy_of_columns_without_form_feeds_stays_behind_its_wall(workspace):
    def make_column(name, line_count):
        return ([f"the {name} shall keep records of all goods"] * line_count + ["and fees.", ""]) * 4

    rows = zip(make_column("buyer", 9), make_column("agent", 12), strict=False)
    text = "\n".join(f"{left:60}{right}".rstrip() for left, right in rows)
    workspace.write_file("terms.txt", text + "\n\f")
    workspace.load_files("terms.txt", client="acme")
    workspace.write_file("copy.txt", text + "\n")
    assert '"terms.txt"' in workspace.expect_refusal("copy.txt")


def test_amendment_does_not_copy_a_contract_with_many_drafts_outside_its_wall(workspace):
    workspace.write_file("notes.txt", "Public notes.")
    workspace.write_file("template.txt", CONTRACT)
    workspace.load_files("notes.txt")
    for index in range(40):
        workspace.write_document(f"draft{index}", CONTRACT, client="acme")
    workspace.write_document("template.txt", CONTRACT)
    workspace.load_files("template.txt")
    workspace.write_file("notes.txt", CONTRACT)
    assert '"draft' in workspace.expect_refusal("notes.txt")


def test_amendment_does_not_copy_another_contract_outside_its_wall(workspace):
    workspace.write_document("lease.txt", CONTRACT, client="acme")
    workspace.write_file("notes.txt", "Public notes.")
    workspace.load_files("notes.txt")
    workspace.write_file("notes.txt", CONTRACT)
    assert '"lease.txt"' in workspace.expect_refusal("notes.txt")


@pytest.mark.parametrize(
    "replaced_text", ["Public notes.", CONTRACT.replace("lot 5", "lot 55")], ids=["other", "similar"]
)
@pytest.mark.parametrize("text", [CONTRACT, AMENDED_CONTRACT], ids=["moved", "amended"])
@pytest.mark.parametrize("metadata", [{"access": "restricted"}, {}], ids=["deny", "allow"])
def test_renumbered_file_does_not_keep_the_values_of_the_replaced_contract(
    workspace, replaced_text, text, metadata
):
    workspace.write_file("1.txt", replaced_text)
    workspace.load_files("1.txt", access="open")
    workspace.write_document("2.txt", CONTRACT, **metadata)
    workspace.write_file("1.txt", text)
    message = workspace.expect_refusal("1.txt")
    assert '"2.txt"' in message and "--metadata access=" in message
    workspace.load_files("1.txt", access="restricted")


def test_similar_contracts_of_two_clients_get_the_same_new_clauses(workspace):
    clients = ("acme", "globex")
    for client in clients:
        workspace.write_file(f"{client}.txt", CONTRACT.replace("lot 3", f"lot {client}"))
        workspace.load_files(f"{client}.txt", client=client)
    for client in clients:
        text = "\n\n".join(make_clauses(9, "Acme")).replace("lot 3", f"lot {client}")
        workspace.write_file(f"{client}.txt", text)
    workspace.load_files(".")
    assert [len(workspace.list_texts(client)) for client in clients] == [9, 9]


@pytest.mark.parametrize(
    ("name", "text"),
    [("deal/merger.txt", "Rewritten entirely."), ("copy.txt", CONTRACT)],
    ids=["same_file", "copy"],
)
def test_copy_does_not_leave_a_wall_on_the_document_id(workspace, name, text):
    workspace.write_file("deal/merger.txt", CONTRACT)
    workspace.load_files("merger.txt", directory="deal")
    workspace.create_key(f"outside-merger-{len(text)}", "read", document="merger.txt")
    workspace.write_file("other/merger.txt", "Another merger.")
    workspace.load_files("other")
    workspace.write_file(name, text)
    assert "hides by its ID" in workspace.expect_refusal(name)
    workspace.load_files(name, "--allow-wall-removal")


def test_file_follows_an_earlier_write_of_any_of_its_ids(workspace):
    workspace.write_file("lease.txt", CONTRACT)
    workspace.load_files("./lease.txt")
    # These lines fill one request of 2 MiB, in which the delete comes after many groups of documents.
    lines = [json.dumps({"id": name, "delete": True}).ljust(127) for name in [*range(16_383), "./lease.txt"]]
    workspace.write_file("changes.jsonl", "\n".join(lines))
    workspace.load_files("changes.jsonl", "lease.txt")
    assert workspace.admin.count_passages() == 6


def test_walled_key_does_not_learn_the_text_of_a_hidden_document(workspace):
    workspace.write_document("offer.txt", "The price is 40 million.", client="acme")
    workspace.write_file("guess.txt", "The price is 40 million.")
    secret = workspace.create_key("walled-writer", "write", client="acme")
    assert workspace.load_files("guess.txt", api_key=secret).stderr == ""


def test_check_names_no_document_with_a_hidden_passage(workspace):
    for document_id, client in (("hidden", "acme"), ("partly-hidden", "globex"), ("visible", "globex")):
        workspace.write_document(document_id, CONTRACT, client=client)
    workspace.admin.put_passage(
        "partly-hidden#6", "A secret.", {"document": "partly-hidden", "client": "acme"}
    )
    secret = workspace.create_key("walled-checker", "write", client="acme")
    walled = Client(workspace.cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})
    for document_id, status in (("copy", 409), ("hidden", 403)):
        line = {"id": [document_id], "possible_duplicates": [document_id], "text": CONTRACT}
        line["metadata"] = {"document_source": "file-1"}
        reply = walled.send_request("POST", "/v1/documents/check", line).expect_json()
        assert reply["lines"] == [
            {"line": 1, "amended_id": None, "removes_text": False, "copied_ids": ["visible"]}
        ]
        assert [error["status"] for error in reply["errors"]] == [status]
        assert reply["errors"] == walled.send_request("POST", "/v1/documents", line).expect_json()["errors"]


@pytest.mark.parametrize("is_verified", [True, False], ids=["index", "records"])
def test_hidden_documents_do_not_displace_visible_copies(start_cluster, tmp_path, is_verified):
    cluster = start_cluster(shards=1)
    workspace = Workspace(cluster, create_admin_key(cluster), tmp_path)
    secret = workspace.create_key("walled-writer", "write", client="acme")
    # A line is compared with 8 documents, and a shard reports 16 for one text.
    texts_by_hidden_count = {count: f"The price is {count} million." for count in (0, 1, 16)}
    for hidden_count, text in texts_by_hidden_count.items():
        for index in range(hidden_count):
            workspace.write_document(f"hidden-{hidden_count}-{index}", text, client="acme")
        workspace.write_document(f"copy-{hidden_count}-0", text, review="open")
        for index in range(1, 8):
            workspace.write_document(f"copy-{hidden_count}-{index}", text)
    if not is_verified:
        workspace.admin.inject_fault(
            kind="weights", shard=0, magnitude=0.02, stored_fraction=1, hold_repair_seconds=1800
        )
        wait_until(
            lambda: workspace.admin.send_request("POST", "/v1/count", {}).status == 503,
            "no replica is verified",
        )
    for hidden_count, text in texts_by_hidden_count.items():
        workspace.write_file("guess.txt", text)
        result = workspace.load_files("guess.txt", api_key=secret, check=False)
        assert result.returncode == 1 and f'"copy-{hidden_count}-0"' in result.stderr


def test_copy_is_recognized_while_no_replica_is_verified(start_cluster, tmp_path):
    cluster = start_cluster(shards=1)
    workspace = Workspace(cluster, create_admin_key(cluster), tmp_path)
    workspace.write_document("lease.txt", CONTRACT, client="acme")
    workspace.admin.inject_fault(
        kind="weights", shard=0, magnitude=0.02, stored_fraction=1, hold_repair_seconds=1800
    )
    wait_until(lambda: workspace.admin.search("lot")["partial"], "the shard is left out")
    workspace.write_file("copy.txt", CONTRACT)
    assert '"lease.txt"' in workspace.load_files("copy.txt", check=False).stderr
    workspace.load_files("copy.txt", client="acme")
    assert workspace.admin.search("lot")["partial"]

"""A file is compared with the files before it in the same request, as with stored documents."""

from support.documents import check_document, make_clauses, make_document, write_documents

# More than the documents that are compared with one file, and than those that make a passage standard.
COPY_COUNT = 20


def test_copy_of_an_amendment_in_the_same_load_needs_its_fields(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    (tmp_path / "lease.txt").write_text("A first draft.")
    cluster.run_command("load", "--documents", "lease.txt", "--metadata", "client=acme", cwd=tmp_path)
    clauses = make_clauses(6)
    for name in ("lease.txt", "signed.txt"):
        (tmp_path / name).write_text("\n\n".join(clauses))
    result = cluster.run_command("load", "--documents", "lease.txt", "signed.txt", cwd=tmp_path, check=False)
    check_document(cluster, "lease.txt", clauses, has_source=True, client="acme")
    check_document(cluster, "signed.txt", [])
    assert result.returncode == 1 and "--metadata client=" in result.stderr


def test_refused_copies_do_not_displace_an_amendment_in_the_same_load(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    (tmp_path / "lease.txt").write_text("A first draft.")
    cluster.run_command("load", "--documents", "lease.txt", "--metadata", "client=acme", cwd=tmp_path)
    names = ["lease.txt", *(f"scan-{index:02}.txt" for index in range(COPY_COUNT))]
    for name in names:
        (tmp_path / name).write_text("\n\n".join(make_clauses(6)))
    cluster.run_command("load", "--documents", *names, cwd=tmp_path, check=False)
    assert {passage["metadata"]["document"] for passage in cluster.client.list_passages({})} == {"lease.txt"}


def test_copy_of_an_amendment_under_another_spelling_of_its_path_needs_its_fields(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_documents(cluster, make_document("./lease.txt", ["A draft without a source."], client="acme"))
    clauses = make_clauses(6)
    for name in ("lease.txt", "signed.txt"):
        (tmp_path / name).write_text("\n\n".join(clauses))
    cluster.run_command(
        "load", "--documents", "--amend", "lease.txt", "signed.txt", cwd=tmp_path, check=False
    )
    check_document(cluster, "./lease.txt", clauses, has_source=True, client="acme")
    check_document(cluster, "signed.txt", [])


def test_refused_copies_do_not_displace_the_stored_document(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    text = "\n\n".join(make_clauses(6))
    (tmp_path / "lease.txt").write_text(text)
    cluster.run_command("load", "--documents", "lease.txt", "--metadata", "client=acme", cwd=tmp_path)
    names = [f"scan-{index:02}.txt" for index in range(COPY_COUNT)]
    for name in names:
        (tmp_path / name).write_text(text)
    cluster.run_command("load", "--documents", *names, cwd=tmp_path, check=False)
    assert {passage["metadata"]["document"] for passage in cluster.client.list_passages({})} == {"lease.txt"}

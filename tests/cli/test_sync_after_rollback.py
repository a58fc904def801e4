"""A sync keeps the amendment of a file that release 0.3.0 has stored again after a rollback."""

import pytest

pytestmark = pytest.mark.xdist_group("export_walls")


def test_sync_keeps_an_amendment_of_white_space_beside_a_stale_record(workspace):
    def sync_file(rent):
        workspace.write_file("room/lease.txt", f"The rent is {rent}. The tenant is notable to sublet.")
        workspace.load_files("room", "--sync", client="acme")
        (passage,) = workspace.admin.list_passages()
        return passage

    stale_content = sync_file(20)["metadata"]["document_content"]
    passage = sync_file(30)
    passage["metadata"]["document_content"] = stale_content  # A load of release 0.3.0 keeps the field.
    workspace.admin.put_passage(passage["id"], passage["text"], passage["metadata"])
    amended_text = "The rent is 30. The tenant is not able to sublet."
    workspace.write_document("room/lease.txt", amended_text)
    assert sync_file(30)["text"] == amended_text

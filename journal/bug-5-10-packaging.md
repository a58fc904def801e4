# Bug 5.10: a corrupted unit path, IDs that nginx refuses, and broken links in the manual

**Found by** independent testers of the operator's procedures and of the tools (models).

| How it showed | Cause | State |
|---|---|---|
| In a directory named `R&D`, `install-units.sh` wrote a path that does not exist. | The path went unescaped into `sed` and the unit. | Fixed. It is escaped for both, and a path that systemd cannot run is refused. |
| 21 links of the packaged manual had no target. | Only `docs/` was installed. | Fixed. The package and the archive install the linked files too, which adds about 1.5 MB. |
| The example nginx answers 400 for `/v1/passages/` with the ID `../../../x.txt#0`. | nginx decodes the path, and refuses one above the root. | A limit of nginx, which `api.md` states. |

nginx refuses that path while it parses the request line, before it has chosen a location, so no setting of its HTTP proxy changes it.
`/v1/passage?id=ID` works for every ID, and the Python client and the dashboard use it.
`test_clients_reach_an_id_with_parent_directories_through_nginx` checks the command line and the Python client behind the example settings.

**Tests.** `test_archive_units_name_the_binary_in_any_directory` and `test_packaged_manual_has_no_broken_link` in
`tests/operations/test_packaging.py`. `test_nginx_forwards_an_id_with_parent_directories_in_the_query` in `tests/deployment/test_proxies.py` checks both forms.

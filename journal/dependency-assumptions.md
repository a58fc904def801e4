# Assumptions about etcd, HAProxy, Beast and OpenSSL

A review compared the code with the sources of its dependencies. These of its findings needed a choice.

| Finding | Options | Choice |
|---|---|---|
| Current etcd lets only the role `root` compact. | Rely on etcd's automatic compaction alone, or grant the role. | Grant it, keep automatic compaction as a second line, and alert on failures. Without the role, the alert would fire in every healthy cluster. |
| A health check waits behind paced TLS handshakes. | Timeouts of 30 s, or a port without client traffic. | `/readyz` on the metrics port. Long timeouts would also delay the detection of a failing audit log. The proxy needs a metrics certificate, which grants nothing else. |
| Beast 1.81 ignores a transfer coding other than `chunked`. | Refuse after the head, or at the field. | At the field. The first attempt set the error in `on_header_impl`, but Beast had already marked the message as complete, so the connection would have stayed open. |
| Commands ignored the system's bundle file. | Fall back to it, or always load it. | OpenSSL's default paths, for `https` URLs only, so other commands do not parse the bundle. |
| A decision limited its records but not their bytes. | | It is full at 1.25 MiB. A first limit of 512 KiB cut the largest batch of incidents from 126 records to 53. |

Only version 2 of control groups is read for the processor quota. An absolute-form request target still gets a 404, and a leading empty line a 400.

## Compilers

Two faults showed under only one compiler. GCC 12 corrupts the frame of a coroutine that has `co_await` in an `if` condition and no local variable,
which crashed a gateway. `scripts/lint.sh` forbids that form. Without optimization, two types or constants of one name in different modules made the
linker pick the wrong definition, twice. All modules share one namespace, and nothing checks that yet.

A precompiled header of the libraries took three files from 10.0, 18.9 and 13.9 s to 5.6, 16.6 and 14.2 s with GCC at `-O2` (one run on a busy
machine). So template instantiation and optimization dominate, and halving the build needs unity builds or fewer coroutine instantiations.

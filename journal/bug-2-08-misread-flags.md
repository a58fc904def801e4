# Flags and parameters were misread

**Found by** independent testers of the tools, the clients and the reports (models).

| How it showed | Cause | Fix |
|---|---|---|
| `--remove --dry-run` changed data, and likewise `--api-key --verify-only` and `--host --metrics-only`. | CLI11 takes any next argument as a value. | `cli/argument_parsing.cpp` refuses that for every command. |
| `--lost=false` and `--lost=` declared a loss. | Five flags were tested for their presence. | They are read as booleans. An empty value is refused, and so is `--lost false`. |
| `--k 010` meant 8. | CLI11 converts with base 0, and reads an empty number as 0. | Every integer option is parsed as decimal, and no number may be empty. |
| `bench run` wrote to the default URL. | Its own `--url` lacked the variable. | It reads `DRIFTLESS_URL`. |
| `--any-spelling` deleted other documents. | It folded `document` too. | That field is left exact. |
| `--ignore-field delete` deleted. | Only extra fields were ignored. | Ignored fields are dropped before the line is interpreted. |
| `POST /v1/delete?dry_run=true` deleted, and `DELETE /v1/passages/p1?draft` deleted `p1`. | Most routes never read their query string. | The router refuses it, unless the route declares parameters. |

**Cost.** A value that starts with `--` needs the form `--option=VALUE`. Hexadecimal integers are refused, and so is a parameter that a client adds
to a `/v1/` route to bypass a cache.

**Tests.** `tests/cli/test_arguments.py`.

# Bug 1.12: a command ran after its 503, against another state

## Found by

An independent tester of the core (a model).

## How it showed

A delayed `--lost` hit nodes that had restarted since, and one replica then acknowledged writes alone. A delayed abort cancelled a later
upgrade.

## Cause

A command had no deadline, and read the incarnations or the upgrade when it ran.

## Fix

The gateway first fetches a ticket from the controller. It holds the tenure, the controller's monotonic time, and the node's incarnation.
The controller refuses a command whose ticket is 15 s old, is of another tenure or incarnation, or precedes a ticket that was used for the
same node or for the model. Drains and the start of an upgrade take the same path.

Comparing the revision of the spaces was rejected, because an upgrade's own steps change it, and would refuse a valid abort.

An independent tester of these fixes (a model) then delayed the request for the ticket, and closed the client's connection. The ticket was
issued after the operator's later commands, so the abandoned abort cancelled a later upgrade (bug 12.7). The gateway checks the connection
once it has the ticket, so a command's ticket always precedes the close.

## Cost

One more round trip for each command. Of two concurrent commands for one node, the earlier can get a 409.

## Tests

`tests/operations/test_delayed_commands.py` and `tests/unit/controller/command_tickets_test.cpp`.

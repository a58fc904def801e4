"""A wait whose timeout is a result for the test to assert."""

from support.waiting import wait_until


def holds_within(condition, timeout_s):
    try:
        wait_until(condition, "the condition holds", timeout_s)
    except TimeoutError:
        return False
    return True

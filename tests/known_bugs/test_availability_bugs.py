"""Splits, moves and requests that stall."""

import pytest

pytestmark = pytest.mark.long

import sys

from support.binary import REPOSITORY

sys.path.insert(0, str(REPOSITORY / "clients/python/src"))

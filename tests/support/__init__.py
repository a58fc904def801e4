"""Black-box test support. It depends only on the documented CLI, HTTP API and model bundle format."""

import os

# The oracle's matrix-vector products are small, and idle BLAS threads spin on the cluster's cores.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

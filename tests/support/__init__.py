"""Black-box test support. It depends only on the documented CLI, HTTP API and model bundle format."""

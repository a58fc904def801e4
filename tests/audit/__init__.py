"""An audit of the documented promises. Its client, recorder and checker are written from the docs alone."""

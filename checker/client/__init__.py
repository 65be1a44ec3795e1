"""A client written from the docs alone. It shares no code with the product."""

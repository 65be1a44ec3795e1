"""An independent check of what Headwater promises, on real processes under faults."""

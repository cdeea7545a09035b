"""The parts of scripts/time-peak."""

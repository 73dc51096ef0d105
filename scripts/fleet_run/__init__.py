"""The subcommands of scripts/fleet."""

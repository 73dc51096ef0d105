package io.flotilla.cli.admin;

import io.flotilla.cli.console.CommandException;

/** A node has refused the credentials finally. A command reads them only at its start. */
final class CredentialsRefusedException extends CommandException {
  CredentialsRefusedException(String message) {
    super(message);
  }
}

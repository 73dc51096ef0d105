package io.flotilla.security;

/** What a certificate entitles its holder to. Its organizational unit (OU) states the kind. */
public enum CertificateKind {
  /** May connect to peer ports. */
  NODE("flotilla-node"),
  /** Has the operator role without being a user, so that it can initialize a cluster. */
  OPERATOR("flotilla-operator"),
  /** Authenticates the user of its common name. Any other OU, or none, means the same. */
  USER("flotilla-user");

  private final String organizationalUnit;

  CertificateKind(String organizationalUnit) {
    this.organizationalUnit = organizationalUnit;
  }

  public String getOrganizationalUnit() {
    return organizationalUnit;
  }
}

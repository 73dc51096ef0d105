# A Prometheus configuration for one cluster. The rules and the dashboard tell clusters apart by
# the job label, and expect job names that start with "flotilla".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: flotilla
    # With TLS, after: flotilla user create prometheus --role read-only --generate-password
    # scheme: https
    # tls_config: {ca_file: ca.crt}
    # basic_auth: {username: prometheus, password_file: flotilla-password}
    static_configs:
      - targets: [host1.example.com:9640, host2.example.com:9640, host3.example.com:9640]

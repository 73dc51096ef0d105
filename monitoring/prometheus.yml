# A Prometheus configuration for one cluster. The rules and the dashboard tell clusters apart by
# the job label, and expect job names that start with "flotilla".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: flotilla
    static_configs:
      - targets: [host1.example.com:9640, host2.example.com:9640, host3.example.com:9640]

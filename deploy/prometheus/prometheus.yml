# Example configuration for a Prometheus server on the node's own host, since admin_listen is on loopback.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: nalora
    static_configs:
      - targets: ["127.0.0.1:7401"]

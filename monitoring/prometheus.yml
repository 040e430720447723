# Prometheus's configuration for one cluster. docs/watching.md says how to make the two files that it names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: hopwire
    scheme: https
    tls_config: {ca_file: hopwire-ca.pem}
    authorization: {credentials_file: hopwire.token}
    static_configs:
      - targets: ["10.0.0.1:7400", "10.1.0.1:7400", "10.2.0.1:7400"]

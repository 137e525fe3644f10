# An example for Prometheus. List every node, since any of them may become the controller.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

# The rules take one cluster to a job. The names of the jobs must start with "microtome".
scrape_configs:
  - job_name: microtome
    scheme: https # Or http, for nodes whose metrics are on loopback.
    tls_config:
      ca_file: microtome-ca.pem # ca.pem from any node's folder.
    authorization:
      credentials_file: microtome.token # From: microtome token create prometheus --role metrics
    static_configs:
      - targets: [node0.example.org:7473, node1.example.org:7473, node2.example.org:7473]

  - job_name: microtome-gateway
    scheme: https # Add a ca_file if `microtome certificate` made the gateway's certificate.
    authorization:
      credentials_file: microtome.token
    static_configs:
      - targets: [viewer.example.org:443]

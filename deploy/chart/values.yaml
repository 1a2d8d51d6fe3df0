# deploy/chart/README.md explains these.

# Written by `keyferry kubernetes values`, from the cluster file.
nodes: []

# Built from deploy/Dockerfile, such as registry.example/keyferry:0.7.0.
image: ""
imagePullSecrets: []

# How many zones the pods can use. With 1, they are only kept on different machines where possible.
zones: 3
zoneLabel: topology.kubernetes.io/zone

# A role's settings replace the defaults, and a node's replace its role's. Each may also have
# `memory`, the container's limit, which otherwise follows from the cluster file.
defaults:
  cpu: "1"          # requested, unless the cluster file gives `cores`; there is no limit
  storage: 10Gi
  storageClass: ""  # the cluster's default
  accessMode: ReadWriteOncePod
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}
  signers: {}       # by log, each with a command, and optionally an image, env, volumes and volumeMounts
roles:
  replica: {storage: 100Gi}
  lookup: {storage: 100Gi}
  witness: {storage: 4Gi, cpu: 100m}
overrides: {}       # by node

# The Services for phones: one for each log, one for the shared lookup servers, and one for the registrar.
phones:
  type: ""    # ClusterIP, unless it is set
  leadTo: {}  # by Service, one of lookups, shared, cells and replicas; otherwise the first of those that is ready
  port: 443
  annotations: {}
  # How long a stopping server goes on serving, so that the load balancer can notice.
  lingerSeconds: 10

# Edges, which phones reach through the Service edges-phones. See docs/deploy.md#edges.
edges:
  replicas: null    # none; to remove running edges, set 0
  secret: edge      # holds edge.json
  tlsSecret: ""     # of type kubernetes.io/tls; or else set cleartext, behind an ingress that ends TLS
  cleartext: false
  cpu: "2"
  memory: 2Gi
  serviceType: ClusterIP
  serviceAnnotations: {}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

# Only these pods, in any namespace, may reach the metrics port, which has no authentication.
networkPolicy:
  enabled: true
  scrapers:
    - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}

# Has Prometheus find every node by itself; there is no gain to measure. It is off because the chart would not install
# without the Prometheus Operator. Turn it on if you run that. See journal/kubernetes.md.
podMonitor:
  enabled: false

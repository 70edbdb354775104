# Required: the image that you built from deploy/Dockerfile, with its tag.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local

# All but caConfigMap are read only when the cluster is made. Afterwards, use "tamp config set".
store:
  # Required, such as https://s3.eu-west-1.amazonaws.com.
  endpoint: ""
  region: ""
  bucket: tamp
  root: tamp
  # A ConfigMap whose ca.crt is trusted for the store, beside the public authorities.
  caConfigMap: ""

init:
  # More flags for "tamp init", such as --shards=64.
  args: []
  # "latest" or a backup's id: go on from a lost cluster. Only "helm install" heeds it, and it needs --accept-data-loss in args.
  restore: ""

keys:
  # If false, you make the Secrets that deploy/helm/README.md lists.
  generate: true
  # More names by which clients reach the coordinators.
  hosts: []
  # The names of the two credentials that the chart registers. A new name gets a new secret.
  workerCredential: workers
  metricsCredential: metrics

coordinators:
  replicas: 3
  # The node label whose values fail apart. Use kubernetes.io/hostname if you have no zones, or "" for a trial on one machine.
  spreadOver: topology.kubernetes.io/zone
  # The rest between two pods of an update. It must outlast your name server's cache, or clients could be left with only old addresses.
  # Kubernetes heeds it only from 1.34 on.
  minReadySeconds: 35
  storage: 50Gi
  storageClass: ""
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  # A Secret whose "credentials" is a file of the store's keys. Leave it out if the service account has a role.
  storeSecret: ""
  serviceAccountAnnotations: {}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  args: []
  env: []

workers:
  # With autoscaling, this is the least.
  replicas: 2
  slots: 6
  # After SIGTERM, running jobs have this long to finish. The rest are handed back.
  graceSeconds: 60
  autoscaling:
    # It is off because it needs Prometheus and an adapter for external metrics. Turn it on once you have both. See journal/kubernetes.md.
    enabled: false
    maxReplicas: 100
    metric: tamp_wanted_slots
    matchLabels: {job: tamp}
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  storeSecret: ""
  serviceAccountAnnotations: {}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  args: []
  env: []

# The Iceberg REST catalog, at https://RELEASE-iceberg:7404.
iceberg:
  replicas: 0
  # More names by which engines reach it.
  hosts: []
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  storeSecret: ""
  serviceAccountAnnotations: {}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  args: []
  env: []

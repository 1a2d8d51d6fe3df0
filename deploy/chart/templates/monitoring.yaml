{{- if .Values.networkPolicy.enabled }}
# Peers and phones prove who they are. Only the metrics port relies on the network.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: keyferry
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: keyferry}
  ingress:
    - ports: [{port: peers}, {port: phones}]
    {{- with .Values.networkPolicy.scrapers }}
    - ports: [{port: metrics}]
      from: {{ toJson . }}
    {{- end }}
{{- end }}
{{- if .Values.podMonitor.enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: keyferry
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: keyferry}
  podMetricsEndpoints:
    - port: metrics
      interval: 15s
      # The alerts expect this job, and an instance that outlives a pod's address.
      relabelings:
        - {targetLabel: job, replacement: keyferry}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- end }}

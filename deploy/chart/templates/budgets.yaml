{{- range $name, $peers := include "keyferry.groups" . | fromJson }}
{{- if gt (len $peers) 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  # Not maxUnavailable, which counts only the StatefulSets that have a pod just now.
  minAvailable: {{ sub (len $peers) 1 }}
  # Otherwise a pod that keeps crashing could not be replaced while a peer does the same.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "keyferry.peers" (first $peers) | nindent 6 }}
{{- end }}
{{- end }}

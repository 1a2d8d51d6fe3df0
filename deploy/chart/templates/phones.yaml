{{- $groups := include "keyferry.groups" . | fromJson }}
{{- range $groups }}
{{- $node := first . }}
{{- $shielded := and (eq $node.role "replica") (hasKey $groups (print $node.log "-lookup")) }}
{{- $shared := and (eq $node.role "replica") (hasKey $groups "lookup") }}
{{- if and $node.ports.phones (not $shielded) }}
---
# Phones go to a log's own lookup servers, or else to the shared ones, or else to its replicas. TLS passes through.
apiVersion: v1
kind: Service
metadata:
  name: {{ $node.log | empty | ternary (eq $node.role "lookup" | ternary "phones" "registrar-phones") (print "phones-" $node.log) }}
  annotations: {{ toJson $.Values.phones.annotations }}
spec:
  type: {{ $.Values.phones.type }}
  selector: {{- include "keyferry.peers" ($shared | ternary (dict "role" "lookup") $node) | nindent 4 }}
  ports:
    - {name: phones, port: {{ $.Values.phones.port }}, targetPort: phones}
{{- end }}
{{- end }}

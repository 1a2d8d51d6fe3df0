{{- $groups := include "keyferry.groups" . | fromJson }}
{{- range $groups }}
{{- $node := first . }}
{{- $shielded := and (eq $node.role "replica") (hasKey $groups (print $node.log "-lookup")) }}
{{- if and $node.ports.phones (not $shielded) }}
---
# Phones go to a log's lookup servers, or to its replicas if it has none. TLS passes through.
apiVersion: v1
kind: Service
metadata:
  name: {{ $node.log | empty | ternary "registrar-phones" (print "phones-" $node.log) }}
  annotations: {{ toJson $.Values.phones.annotations }}
spec:
  type: {{ $.Values.phones.type }}
  selector: {{- include "keyferry.peers" $node | nindent 4 }}
  ports:
    - {name: phones, port: {{ $.Values.phones.port }}, targetPort: phones}
{{- end }}
{{- end }}

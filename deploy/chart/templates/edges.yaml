{{- with $edges := .Values.edges }}
{{- if and (kindIs "invalid" .replicas) (lookup "apps/v1" "Deployment" $.Release.Namespace "edges") }}
{{- fail "this would delete the edges: pass --reset-then-reuse-values to keep them, or set edges.replicas=0" }}
{{- end }}
{{- if .replicas }}
{{- if eq (empty .tlsSecret) (not .cleartext) }}{{ fail "set either edges.tlsSecret, or edges.cleartext behind an ingress that ends TLS" }}{{ end }}
{{- if not (regexMatch "^[0-9]+[MG]i$" (toString .memory)) }}{{ fail "write edges.memory as in 512Mi or 2Gi" }}{{ end }}
{{- $labels := include "keyferry.peers" (dict "role" "edge") | fromYaml | toJson }}
# Edges are all alike and keep nothing, so they share one Secret, and Kubernetes may roll them by itself.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: edges
  labels: {{ $labels }}
spec:
  replicas: {{ .replicas }}
  strategy: {rollingUpdate: {maxUnavailable: 0}}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {{ toJson .podAnnotations }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson .nodeSelector }}
      tolerations: {{ toJson .tolerations }}
      # Draining takes at most 10 seconds.
      terminationGracePeriodSeconds: {{ add 20 $.Values.phones.lingerSeconds }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      {{- include "keyferry.placement" (dict "node" (dict "role" "edge") "Values" $.Values) | nindent 6 }}
      containers:
        - name: edge
          {{- include "keyferry.container" $ | nindent 10 }}
          args:
            - edge
            - --dir=/edge
            - --data=/data
            - --listen=:8443
            - --metrics=:9000
            - --json
            - --memory={{ .memory }}B
            - --linger={{ $.Values.phones.lingerSeconds }}s
            {{- if .cleartext }}
            - --cleartext
            {{- else }}
            - --certificate=/tls/tls.crt
            - --key=/tls/tls.key
            {{- end }}
          resources:
            requests: {cpu: {{ quote .cpu }}, memory: {{ quote .memory }}}
            limits: {memory: {{ quote .memory }}}
          ports:
            - {name: phones, containerPort: 8443}
            - {name: metrics, containerPort: 9000}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 2}
          volumeMounts:
            - {name: edge, mountPath: /edge, readOnly: true}
            - {name: data, mountPath: /data}
            {{- if .tlsSecret }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: edge, secret: {secretName: {{ quote .secret }}, defaultMode: 288}} # 0440
        - {name: data, emptyDir: {}}
        {{- if .tlsSecret }}
        - {name: tls, secret: {secretName: {{ quote .tlsSecret }}, defaultMode: 288}}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: edges-phones
  annotations: {{ toJson .serviceAnnotations }}
spec:
  type: {{ .serviceType }}
  selector: {{ $labels }}
  ports:
    - {name: phones, port: {{ .cleartext | ternary 80 443 }}, targetPort: phones}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: edges
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {{ $labels }}}
{{- end }}
{{- end }}

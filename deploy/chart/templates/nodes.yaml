{{- if not .Values.nodes }}{{ fail "there are no nodes: pass the output of `keyferry kubernetes values` with --values" }}{{ end }}
{{- $units := include "keyferry.units" . | fromJson }}
{{- range $node := .Values.nodes }}
{{- $unit := get $units (include "keyferry.unit" .) | default dict }}
{{- $given := dict "memory" .memory }}
{{- if .cores }}{{ $_ := set $given "cpu" .cores }}{{ end }}
{{- $role := get $.Values.roles .role | default dict }}
{{- $s := mergeOverwrite (deepCopy $.Values.defaults) $given (deepCopy $role) (deepCopy (get $.Values.overrides .name | default dict)) }}
{{- /* One log's own lookup server stays as earlier charts made it, since a StatefulSet cannot gain a claim. */}}
{{- $ownLookup := and (eq .role "lookup") (not (empty .log)) }}
{{- $keepsData := not (or (eq .role "mover") $ownLookup) }}
{{- $linger := hasKey .ports "phones" | ternary (int $.Values.phones.lingerSeconds) 0 }}
---
# The node's address. Its peers must reach it before it is ready, since that is how it becomes so.
apiVersion: v1
kind: Service
metadata:
  name: {{ .name | quote }}
  labels: {{- include "keyferry.labels" . | nindent 4 }}
spec:
  publishNotReadyAddresses: true
  selector: {keyferry/node: {{ .name | quote }}}
  ports:
    {{- range $name, $port := .ports }}
    - {name: {{ $name }}, port: {{ $port }}}
    {{- end }}
---
# One for each node, because the pods of a StatefulSet would share one Secret, and so each other's identity.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name | quote }}
  labels: {{- include "keyferry.labels" . | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ .name | quote }}
  # Otherwise a new image would restart every node at once. roll.sh restarts them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {keyferry/node: {{ .name | quote }}}
  template:
    metadata:
      labels: {{- include "keyferry.labels" . | nindent 8 }}
        {{- with $unit.rank }}
        keyferry/rank: {{ quote . }}
        {{- end }}
      annotations: {{ toJson $s.podAnnotations }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $s.nodeSelector }}
      tolerations: {{ toJson $s.tolerations }}
      priorityClassName: {{ quote $s.priorityClassName }}
      # Draining takes at most 20 seconds.
      terminationGracePeriodSeconds: {{ add 30 $linger }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
        sysctls: [{name: net.ipv4.ip_unprivileged_port_start, value: "0"}]
      {{- include "keyferry.placement" (dict "node" $node "unit" $unit "Values" $.Values) | nindent 6 }}
      initContainers:
        - name: prepare-volume
          {{- include "keyferry.container" $ | nindent 10 }}
          args: [kubernetes, prepare-volume, --dir=/bundle, --data=/volume/data, --permit=/first-start/permit.json]
          resources: &resources
            requests:
              cpu: {{ quote $s.cpu }}
              memory: {{ quote $s.memory }}
              {{- if $ownLookup }}
              # For its files, which each new pod loads again.
              ephemeral-storage: {{ quote $s.memory }}
              {{- end }}
            limits: {memory: {{ quote $s.memory }}}
          volumeMounts:
            - {name: config, mountPath: /bundle/config, readOnly: true}
            - {name: data, mountPath: /volume}
            {{- if eq .role "sequencer" }}
            - {name: first-start, mountPath: /first-start, readOnly: true}
            {{- end }}
        {{- range $log := .signers }}
        {{- $signer := get $s.signers $log | required (printf "%s needs a signer: set signers.%s for its role" $node.name $log) }}
        # This kind of container starts before the node, and stops after it.
        - name: signer-{{ $log | trunc 56 | trimSuffix "-" }}
          restartPolicy: Always
          {{- include "keyferry.container" (dict "Values" (dict "image" ($signer.image | default $.Values.image))) | nindent 10 }}
          command: {{ append $signer.command (printf "--socket=/run/keyferry/%s.sock" $log) | toJson }}
          env: {{ $signer.env | default list | toJson }}
          resources: {requests: {cpu: 50m, memory: 64Mi}, limits: {memory: 256Mi}}
          volumeMounts: {{ append ($signer.volumeMounts | default list) (dict "name" "signers" "mountPath" "/run/keyferry") | toJson }}
        {{- end }}
      containers:
        - name: node
          {{- include "keyferry.container" $ | nindent 10 }}
          args: [node, --dir=/bundle, --data=/volume/data, --json, --linger={{ $linger }}s, --memory-limit=$(MEMORY_LIMIT)]
          env:
            - name: MEMORY_LIMIT
              valueFrom: {resourceFieldRef: {resource: limits.memory}}
            {{- if eq .role "replica" }}
            # fsck converts an earlier release's files there, and nothing else in the pod can be written.
            - {name: TMPDIR, value: /volume}
            {{- end }}
          resources: *resources
          ports:
            {{- range $name, $port := .ports }}
            - {name: {{ $name }}, containerPort: {{ $port }}}
            {{- end }}
          # Catching up can take long, so only /readyz waits for it, and nothing is killed for being behind.
          startupProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 2}
          volumeMounts:
            # With a subPath, the running node would never see a new revision.
            - {name: config, mountPath: /bundle/config, readOnly: true}
            - {name: data, mountPath: /volume}
            {{- if .signers }}
            - {name: signers, mountPath: /run/keyferry, readOnly: true}
            {{- end }}
      volumes:
        {{- if .signers }}
        - {name: signers, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        {{- end }}
        {{- range $log := .signers }}
        {{- range (get $s.signers $log).volumes }}
        - {{ toJson . }}
        {{- end }}
        {{- end }}
        - name: config
          secret: {secretName: config.{{ .name }}, defaultMode: 288} # 0440
        {{- if eq .role "sequencer" }}
        - name: first-start
          secret: {secretName: first-start.{{ .log }}, optional: true}
        {{- end }}
        {{- if not $keepsData }}
        - {name: data, emptyDir: {}}
        {{- end }}
  {{- if $keepsData }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [{{ $s.accessMode }}]
        {{- with $s.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $s.storage }}}}
  {{- end }}
{{- end }}

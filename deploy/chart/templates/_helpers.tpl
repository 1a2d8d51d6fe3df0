{{- /* Labels that select a node's peers: the nodes of its log that have its role. */ -}}
{{- define "keyferry.peers" -}}
app.kubernetes.io/name: keyferry
keyferry/log: {{ .log | default "" | quote }}
keyferry/role: {{ .role }}
{{- end -}}

{{- define "keyferry.labels" -}}
{{ include "keyferry.peers" . }}
keyferry/node: {{ .name | quote }}
{{- if .cell }}
keyferry/cell: {{ .cell | quote }}
keyferry/votes: {{ .votes | default false | quote }}
{{- end }}
{{- if .lookups }}
keyferry/lookups: "true"
{{- end }}
{{- end -}}

{{- /* The nodes as JSON, in lists of peers. */ -}}
{{- define "keyferry.groups" -}}
{{- $groups := dict -}}
{{- range .Values.nodes -}}
{{- $key := list .log .role | compact | join "-" -}}
{{- $_ := set $groups $key (append (get $groups $key | default list) .) -}}
{{- end -}}
{{- toJson $groups -}}
{{- end -}}

{{- define "keyferry.container" -}}
image: {{ required "set image to one built from deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
terminationMessagePolicy: FallbackToLogsOnError
{{- end -}}

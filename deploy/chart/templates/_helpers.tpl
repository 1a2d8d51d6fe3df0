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

{{- /*
Where a node may run. A cell is one copy of a log, and votes only when it is whole, so it stays in
one zone and away from the other voting cells. Other peers are spread evenly.
*/ -}}
{{- define "keyferry.placement" -}}
{{- $node := .node -}}
{{- $zoned := gt (int .Values.zones) 1 -}}
{{- $voters := dict -}}
{{- range .Values.nodes }}{{ if and .votes (eq .log ($node.log | default "")) }}{{ $_ := set $voters .cell true }}{{ end }}{{ end -}}
{{- $peers := include "keyferry.peers" $node | fromYaml -}}
{{- $others := list (dict "key" "keyferry/cell" "operator" "NotIn" "values" (list $node.cell)) (dict "key" "keyferry/votes" "operator" "In" "values" (list "true")) -}}
{{- $apart := dict "topologyKey" .Values.zoneLabel "labelSelector" (dict "matchLabels" $peers "matchExpressions" $others) -}}
{{- $enoughZones := le (len $voters) (int .Values.zones) -}}
affinity:
  {{- if and $zoned $node.cell }}
  podAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: {{ .Values.zoneLabel }}
        labelSelector:
          matchLabels: {{ merge (dict "keyferry/cell" $node.cell) $peers | toJson }}
  {{- end }}
  podAntiAffinity:
    {{- if and $zoned $node.votes $enoughZones }}
    requiredDuringSchedulingIgnoredDuringExecution: [{{ toJson $apart }}]
    {{- end }}
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 10
        podAffinityTerm:
          topologyKey: kubernetes.io/hostname
          labelSelector: {matchLabels: {{ toJson $peers }}}
      {{- if and $zoned $node.votes (not $enoughZones) }}
      - {weight: 100, podAffinityTerm: {{ toJson $apart }}}
      {{- end }}
{{- if and $zoned (not $node.cell) }}
topologySpreadConstraints:
  - topologyKey: {{ .Values.zoneLabel }}
    maxSkew: 1
    # A sequencer's volume ties it to its first zone. The others can go on elsewhere when a zone fails.
    whenUnsatisfiable: {{ eq $node.role "sequencer" | ternary "DoNotSchedule" "ScheduleAnyway" }}
    labelSelector: {matchLabels: {{ toJson $peers }}}
{{- end }}
{{- end -}}

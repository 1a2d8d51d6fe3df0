{{- /*
A volume ties its pod to the zone where it first ran, so a rule that is required of a pod must hold for good.

A unit is a sequencer or a cell. A new unit that votes joins the first rank of its peers that has fewer units than there
are zones, and the units of one rank must take different zones. A unit keeps its rank, or its lack of one, once it has
been placed. So no later change of cells, sequencers or zones can forbid a pod the zone of its volume.

The result is JSON. For each unit it has "rank", which may be empty, and "together", which keeps a cell in one zone.
*/ -}}
{{- define "keyferry.units" -}}
{{- $specs := dict }}{{ $placed := dict -}}
{{- range (lookup "v1" "Pod" .Release.Namespace "").items -}}
  {{- $name := dig "metadata" "labels" "keyferry/node" "" . -}}
  {{- $_ := set $specs $name . }}{{ $_ := set $placed $name (not (empty .spec.nodeName)) -}}
{{- end -}}
{{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}{{ $_ := set $specs .metadata.name .spec.template }}{{ end -}}
{{- range (lookup "v1" "PersistentVolumeClaim" .Release.Namespace "").items -}}
  {{- if .spec.volumeName }}{{ $_ := set $placed (.metadata.name | trimPrefix "data-" | trimSuffix "-0") true }}{{ end -}}
{{- end -}}

{{- $zones := int .Values.zones }}{{ $units := dict }}{{ $sizes := dict }}{{ $members := list -}}
{{- range .Values.nodes }}{{ if and (gt $zones 1) (or .cell (eq .role "sequencer")) }}{{ $members = append $members . }}{{ end }}{{ end -}}
{{- range $members -}}
  {{- $unit := include "keyferry.unit" . }}{{ $spec := get $specs .name | default dict -}}
  {{- if and (get $placed .name) (not (hasKey $units $unit)) -}}
    {{- $rank := dig "metadata" "labels" "keyferry/rank" "" $spec -}}
    {{- $together := dig "spec" "affinity" "podAffinity" "requiredDuringSchedulingIgnoredDuringExecution" list $spec -}}
    {{- $_ := set $units $unit (dict "rank" $rank "together" (not (empty $together))) -}}
    {{- $key := list .log .role $rank | join "/" }}{{ $_ := set $sizes $key (add1 (get $sizes $key)) -}}
  {{- end -}}
{{- end -}}
{{- range $node := $members -}}
  {{- $unit := include "keyferry.unit" . }}{{ $rank := "" -}}
  {{- if not (hasKey $units $unit) -}}
    {{- if or .votes (not .cell) -}}
      {{- /* A pod that is still pending tries its earlier rank first, since it may be placed by that at any moment. */ -}}
      {{- $earlier := dig "metadata" "labels" "keyferry/rank" "0" (get $specs .name | default dict) -}}
      {{- range prepend (until (len $members)) $earlier -}}
        {{- $key := list $node.log $node.role . | join "/" -}}
        {{- if and (not $rank) (lt (int (get $sizes $key)) $zones) -}}
          {{- $rank = toString . }}{{ $_ := set $sizes $key (add1 (get $sizes $key)) -}}
        {{- end -}}
      {{- end -}}
    {{- end -}}
    {{- $_ := set $units $unit (dict "rank" $rank "together" (not (empty .cell))) -}}
  {{- end -}}
{{- end -}}
{{- toJson $units -}}
{{- end -}}

{{- define "keyferry.unit" }}{{ list .log .role (.cell | default .name) | join "/" }}{{ end -}}

{{- /*
Where a node may run. A cell is one copy of a log, and votes only when it is whole, so it stays in one zone.
Beyond what their ranks require, voting cells prefer different zones, as do lookup cells. Other peers prefer to spread.
*/ -}}
{{- define "keyferry.placement" -}}
{{- $node := .node -}}
{{- $unit := .unit | default dict -}}
{{- $zoned := gt (int .Values.zones) 1 -}}
{{- $peers := include "keyferry.peers" $node | fromYaml -}}
{{- $kind := empty $node.cell | ternary "keyferry/node" "keyferry/cell" -}}
{{- $others := list (dict "key" $kind "operator" "NotIn" "values" (list ($node.cell | default $node.name))) -}}
affinity:
  {{- if and $zoned $node.cell }}
  {{- $cell := dict "topologyKey" .Values.zoneLabel "labelSelector" (dict "matchLabels" (merge (dict "keyferry/cell" $node.cell) $peers)) }}
  podAffinity:
    {{- if $unit.together }}
    requiredDuringSchedulingIgnoredDuringExecution: [{{ toJson $cell }}]
    {{- else }}
    preferredDuringSchedulingIgnoredDuringExecution: [{weight: 100, podAffinityTerm: {{ toJson $cell }}}]
    {{- end }}
  {{- end }}
  podAntiAffinity:
    {{- if $unit.rank }}
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: {{ .Values.zoneLabel }}
        labelSelector:
          matchLabels: {{ merge (dict "keyferry/rank" $unit.rank) $peers | toJson }}
          matchExpressions: {{ toJson $others }}
    {{- end }}
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 10
        podAffinityTerm:
          topologyKey: kubernetes.io/hostname
          labelSelector: {matchLabels: {{ toJson $peers }}}
      {{- if and $zoned (or $node.votes $node.lookups) }}
      - weight: 100
        podAffinityTerm:
          topologyKey: {{ .Values.zoneLabel }}
          labelSelector:
            matchLabels: {{ merge (dict (empty $node.votes | ternary "keyferry/lookups" "keyferry/votes") "true") $peers | toJson }}
            matchExpressions: {{ toJson $others }}
      {{- end }}
{{- if and $zoned (not $node.cell) }}
topologySpreadConstraints:
  - topologyKey: {{ .Values.zoneLabel }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector: {matchLabels: {{ toJson $peers }}}
{{- end }}
{{- end -}}

{{- $groups := include "keyferry.groups" . | fromJson }}
{{- $ready := dict }}
{{- range $pod := (lookup "v1" "Pod" .Release.Namespace "").items }}
  {{- range dig "status" "conditions" list . }}
    {{- if and (eq .type "Ready") (eq .status "True") }}{{ $_ := set $ready $pod.metadata.name $pod.metadata.labels }}{{ end }}
  {{- end }}
{{- end }}

{{- /* For each Service, the kinds of node that it can lead to, best first. */}}
{{- $services := dict }}
{{- range $node := .Values.nodes }}
  {{- if .log }}
    {{- $replicas := get $groups (print .log "-replica") | default list }}
    {{- $own := get $groups (print .log "-lookup") | default list }}
    {{- if and (or $own $replicas) (not (hasKey $services (print "phones-" .log))) }}
      {{- $cells := list }}{{ range $replicas }}{{ if .lookups }}{{ $cells = append $cells . }}{{ end }}{{ end }}
      {{- $_ := set $services (print "phones-" .log) (list
        (dict "name" "lookups" "nodes" $own)
        (dict "name" "shared" "nodes" (get $groups "lookup" | default list))
        (dict "name" "cells" "nodes" $cells "labels" (dict "keyferry/lookups" "true"))
        (dict "name" "replicas" "nodes" $replicas)) }}
    {{- end }}
  {{- else }}
    {{- $_ := set $services (eq .role "lookup" | ternary "phones" "registrar-phones") (list (dict "name" .role "nodes" (get $groups .role))) }}
  {{- end }}
{{- end }}

{{- range $name, $kinds := $services }}
{{- $live := lookup "v1" "Service" $.Release.Namespace $name }}
{{- $wanted := get $.Values.phones.leadTo $name }}
{{- /* A Service turns to a better kind only once all its pods are ready, since new ones must first copy the log. */}}
{{- $usable := list }}{{ $serving := list }}
{{- range $kind := $kinds }}
  {{- $nodes := list }}{{ range .nodes }}{{ if .ports.phones }}{{ $nodes = append $nodes . }}{{ end }}{{ end }}
  {{- if and $nodes (or (not $wanted) (eq $wanted .name)) }}
    {{- $selector := merge (include "keyferry.peers" (first $nodes) | fromYaml) (.labels | default dict) }}
    {{- $allReady := true }}
    {{- range $nodes }}
      {{- $labels := get $ready (print .name "-0") | default dict }}
      {{- range $key, $value := $selector }}{{ if ne (get $labels $key) $value }}{{ $allReady = false }}{{ end }}{{ end }}
    {{- end }}
    {{- $usable = append $usable $selector }}
    {{- if or (not $live) $allReady (eq (toJson $selector) (toJson $live.spec.selector)) }}{{ $serving = append $serving $selector }}{{ end }}
  {{- end }}
{{- end }}
{{- if and $wanted (not $usable) }}{{ fail (printf "phones.leadTo.%s is %q, but no such node serves phones: use lookups, shared, cells or replicas" $name $wanted) }}{{ end }}
{{- if $usable }}
{{- if and $live (not $.Values.phones.type) (ne (dig "spec" "type" "" $live) "ClusterIP") }}
{{- fail (printf "this would take the Service %s off its address: pass --reset-then-reuse-values, or set phones.type" $name) }}
{{- end }}
---
# TLS passes through.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  annotations: {{ toJson $.Values.phones.annotations }}
spec:
  type: {{ $.Values.phones.type | default "ClusterIP" }}
  selector: {{ first $serving | default (last $usable) | toJson }}
  ports:
    - {name: phones, port: {{ $.Values.phones.port }}, targetPort: phones}
{{- end }}
{{- end }}

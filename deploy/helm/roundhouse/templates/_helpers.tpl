{{- define "roundhouse.labels" -}}
app.kubernetes.io/name: roundhouse
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "roundhouse.nodeLabels" -}}
{{ include "roundhouse.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{/* What the pods of nodes and of connectors share. */}}
{{- define "roundhouse.pod" -}}
automountServiceAccountToken: false
# For a release named roundhouse, these variables would be taken for settings.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "roundhouse.container" -}}
image: {{ quote .Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/*
The configuration. Node N is in zone N mod Z, so the log's nodes, which come first, are in different zones. Every node is a
gateway, so that all pods answer the same probes and can stand behind one Service.
*/}}
{{- define "roundhouse.config" -}}
{{- if eq (empty .Values.keysSecret) (not .Values.insecure) }}
{{- fail "set exactly one of keysSecret and insecure" }}
{{- end }}
{{- $zones := .Values.zones | default (list "") }}
{{- $count := int .Values.nodes }}
{{- $nodes := list }}
{{- range $id := until $count }}
{{- $zone := index $zones (mod $id (len $zones)) }}
{{- $pod := printf "%s-%s-%d" $.Release.Name ($zone | default "node") (div $id (len $zones)) }}
{{- $node := dict "id" $id "address" (printf "%s.%s-nodes.%s.svc:7300" $pod $.Release.Name $.Release.Namespace) }}
{{- $_ := set $node "roles" (dict "log" (lt $id 3) "gateway" true "worker" (or (ge $id 3) (lt $count 16))) }}
{{- if $zone }}{{ $_ := set $node "zone" $zone }}{{ end }}
{{- $nodes = append $nodes $node }}
{{- end }}
{{- $access := ternary (dict "insecure" true) (dict "keys" "/etc/roundhouse-keys") .Values.insecure }}
{{- $memory := dict "memory_bytes" (mul (int .Values.memoryMiB) 1048576) "json_messages" true }}
{{- $service := printf "%s.%s" .Release.Name .Release.Namespace }}
{{- $names := list .Release.Name $service (printf "%s.svc" $service) (printf "%s.svc.cluster.local" $service) }}
{{- $names = concat $names (get .Values.config "gateway_names" | default list) }}
{{- mergeOverwrite (dict "nodes" $nodes) $access $memory .Values.config (dict "gateway_names" $names) | toJson }}
{{- end }}

{{/* The addresses of the nodes in a configuration, in order. */}}
{{- define "roundhouse.addresses" -}}
{{- range (fromJson .).nodes }}{{ .address }} {{ end }}
{{- end }}

{{/* Stands for the zones in their order, which decide each node's pod and volume. */}}
{{- define "roundhouse.zonesKey" -}}
zones-{{ .Values.zones | default list | toJson | sha256sum | trunc 16 }}
{{- end }}

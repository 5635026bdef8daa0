{{- if not (regexMatch "^[a-z][a-z0-9-]*$" .Release.Name) }}
{{- fail "the release's name is that of a Service, so it begins with a letter and has no dot" }}
{{- end }}
{{- /* Other zones mean other pods, with new volumes. An empty cluster would then answer at the same Service. */}}
{{- with lookup "v1" "ConfigMap" .Release.Namespace .Release.Name }}
{{- $before := include "roundhouse.addresses" (index .data "config.json") }}
{{- if ne $before (include "roundhouse.addresses" (include "roundhouse.config" $)) }}
{{- fail (printf "nodes and zones cannot be changed: the data is on %s" $before) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "roundhouse.labels" . | nindent 4 }}
data:
  config.json: {{ include "roundhouse.config" . | quote }}
---
# Kubernetes refuses to change this, and no node's container starts without its key. So other zones start no empty cluster on
# new volumes, even where the chart is only rendered and can look nothing up.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-zones
  labels: {{- include "roundhouse.labels" . | nindent 4 }}
immutable: true
data:
  {{ include "roundhouse.zonesKey" . }}: {{ .Values.zones | default list | toJson | quote }}
---
# Gives each pod its name. A node is ready only once it has reached the others, so the names must not wait for that.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "roundhouse.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "roundhouse.nodeLabels" . | nindent 4 }}
  ports:
    - {name: nodes, port: 7300}
---
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "roundhouse.labels" . | nindent 4 }}
spec:
  selector: {{- include "roundhouse.nodeLabels" . | nindent 4 }}
  ports:
    - {name: clients, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "roundhouse.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "roundhouse.nodeLabels" . | nindent 6 }}

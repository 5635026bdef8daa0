{{- $zones := .Values.zones | default (list "") }}
{{- range $index, $zone := $zones }}
{{- $name := printf "%s-%s" $.Release.Name ($zone | default "node") }}
{{- /* Kubernetes takes a longer name, but makes no pods: it adds 11 characters for a label, which may have 63. */}}
{{- if gt (len $name) 52 }}
{{- fail (printf "%s has over 52 characters, which Kubernetes cannot run: shorten the release's name by %d" $name (sub (len $name) 52)) }}
{{- end }}
{{- /* Kubernetes lets nobody change this part of a StatefulSet, and would stop an upgrade halfway. */}}
{{- $volume := toJson (dict "size" $.Values.volume.size "storageClass" $.Values.volume.storageClass) }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace $name }}
{{- $before := dig "metadata" "annotations" "roundhouse/volume" $volume . }}
{{- if ne $before $volume }}
{{- fail (printf "volume must stay %s. To grow the volumes, raise spec.resources.requests.storage of each claim data-%s-N with kubectl" $before $name) }}
{{- end }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "roundhouse.labels" $ | nindent 4 }}
  annotations: {roundhouse/volume: {{ quote $volume }}}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ div (sub (add (int $.Values.nodes) (len $zones)) (add1 $index)) (len $zones) }}
  # A new cluster comes up only once all its log nodes run.
  podManagementPolicy: Parallel
  {{- if $zone }}
  # The sets of all zones would otherwise restart their pods at the same time, and take the log's majority away.
  updateStrategy: {type: OnDelete}
  {{- end }}
  selector:
    matchLabels:
      {{- include "roundhouse.nodeLabels" $ | nindent 6 }}
      roundhouse/set: {{ $name }}
  template:
    metadata:
      labels:
        {{- include "roundhouse.nodeLabels" $ | nindent 8 }}
        roundhouse/set: {{ $name }}
      annotations:
        checksum/config: {{ include "roundhouse.config" $ | sha256sum }}
    spec:
      {{- include "roundhouse.pod" $ | nindent 6 }}
      {{- if $zone }}
      nodeSelector: {{ dict $.Values.zoneLabel $zone | toJson }}
      {{- end }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "roundhouse.nodeLabels" $ | nindent 20 }}
      containers:
        - name: node
          {{- include "roundhouse.container" $ | nindent 10 }}
          # It runs the node whose address is the pod's own.
          args: [node, --config, /etc/roundhouse/config.json, --dir, /var/lib/roundhouse]
          env:
            - name: FOUNDING_ZONES
              valueFrom:
                configMapKeyRef: {name: {{ $.Release.Name }}-zones, key: {{ include "roundhouse.zonesKey" $ }}}
          ports:
            - {name: nodes, containerPort: 7300}
            - {name: clients, containerPort: 7400}
          startupProbe:
            tcpSocket: {port: clients}
            periodSeconds: 2
            failureThreshold: 150
          # Not /healthz, which fails while a node catches up or is cut off. A restart would mend neither.
          livenessProbe:
            tcpSocket: {port: clients}
          # Without a quorum /healthz fails on every node, and the Service would have none left for stale reads.
          readinessProbe:
            httpGet: {path: /readyz, port: clients, scheme: {{ ternary "HTTP" "HTTPS" $.Values.insecure }}}
            periodSeconds: 2
            timeoutSeconds: 3
          resources:
            {{- $memory := printf "%dMi" (add 16 (div (mul (int $.Values.memoryMiB) 5) 4)) }}
            requests: {cpu: {{ quote $.Values.cpu }}, memory: {{ $memory }}}
            limits: {memory: {{ $memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/roundhouse}
            - {name: config, mountPath: /etc/roundhouse, readOnly: true}
            # For `backup`, by `kubectl exec`.
            - {name: scratch, mountPath: /tmp}
            {{- if $.Values.keysSecret }}
            - {name: keys, mountPath: /etc/roundhouse-keys, readOnly: true}
            {{- end }}
      volumes:
        - {name: config, configMap: {name: {{ $.Release.Name }}}}
        - {name: scratch, emptyDir: {}}
        {{- with $.Values.keysSecret }}
        - {name: keys, secret: {secretName: {{ . }}, defaultMode: 288}}  # 0440
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.volume.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.volume.size }}}
{{- end }}

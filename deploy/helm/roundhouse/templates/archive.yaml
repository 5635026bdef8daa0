{{- with .Values.archive }}
{{- if not (hasPrefix "s3://" (toString .to)) }}
{{- fail "archive.to is s3://BUCKET/PREFIX, as a folder would go with its pod" }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-archive
  labels: {{- include "roundhouse.labels" $ | nindent 4 }}
spec:
  # A second one would stop as soon as it saw the first.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels:
      {{- include "roundhouse.labels" $ | nindent 6 }}
      app.kubernetes.io/component: archive
  template:
    metadata:
      labels:
        {{- include "roundhouse.labels" $ | nindent 8 }}
        app.kubernetes.io/component: archive
    spec:
      {{- include "roundhouse.pod" $ | nindent 6 }}
      containers:
        - name: follower
          {{- include "roundhouse.container" $ | nindent 10 }}
          args: [backup, {{ quote .to }}, --follow, {{ with .keep }}--keep, {{ quote . }}, {{ end }}--config, /etc/roundhouse/config.json]
          {{- with .secret }}
          envFrom: [{secretRef: {name: {{ . }}}}]
          {{- end }}
          resources:
            requests: {cpu: 250m, memory: {{ $.Values.memoryMiB }}Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/roundhouse, readOnly: true}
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
{{- end }}

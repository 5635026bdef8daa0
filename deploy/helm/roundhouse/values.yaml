# No image is published. Build one from the repository's Dockerfile, and push it to your own registry.
image: roundhouse:0.5.0
imagePullSecrets: []

# Values of the label `zoneLabel` on your machines. With three or more, the cluster goes on without any one of them.
# With none, the pods go anywhere, on different machines where there is a choice.
zones: []
zoneLabel: topology.kubernetes.io/zone

# The number of pods, which take the zones in turn. Like `zones`, it is fixed when the cluster first starts.
nodes: 3
# The cap on each node. Its pod may use a quarter more, for the cache of its files.
memoryMiB: 1024
cpu: "1"

# Fixed too. To grow the volumes later, raise the size of their claims with kubectl.
volume:
  size: 20Gi
  storageClass: null

# The Secret with the files of `roundhouse keys`. Or set `insecure`, to let all who can reach a pod read and destroy all data.
keysSecret: null
# That saves making keys, and their CPU (19.0 s for 17.9 in one run on nine nodes). It is off so that no cluster is open by
# accident. Turn it on only in a network where you trust everyone. See journal/security.md.
insecure: false

# Further fields of the configuration, from docs/machines.md.
config: {}

# The connectors, by names of a-z, 0-9 and -. `secret` is optional: its keys are both variables and files in /etc/connector. For example:
#
#   offers:
#     args: [from-postgres, --postgres, "postgres://feed@db/freight", --table, offers]
#     secret: freight-db    # It has PGPASSWORD.
#
# One with `--rejects /FOLDER/FILE` gets a volume of its own at that folder, which is kept when the release is removed.
connectors: {}

# The archive, from which any moment can be restored (docs/backups.md). `secret` has the AWS_ variables. For example:
#
#   archive: {to: "s3://backups/freight", keep: 7d, secret: backup-keys}
archive: {}

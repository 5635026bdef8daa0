# Three nodes on one machine, for trying things out. They ask for no token, so their ports are published on loopback only.
#
#     docker compose -f deploy/compose/compose.yaml up -d
#     roundhouse status --gateways localhost:7400,localhost:7401,localhost:7402
x-node: &node
  image: ${ROUNDHOUSE_IMAGE:-roundhouse}
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  healthcheck:
    test: [CMD, roundhouse, status, --gateways, "node0:7400,node1:7400,node2:7400", --patience, 3s]
    interval: 10s

services:
  node0:
    <<: *node
    hostname: node0
    ports: ["127.0.0.1:7400:7400"]
    volumes: ["node0:/var/lib/roundhouse", "./config.json:/etc/roundhouse/config.json:ro"]
  node1:
    <<: *node
    hostname: node1
    ports: ["127.0.0.1:7401:7400"]
    volumes: ["node1:/var/lib/roundhouse", "./config.json:/etc/roundhouse/config.json:ro"]
  node2:
    <<: *node
    hostname: node2
    ports: ["127.0.0.1:7402:7400"]
    volumes: ["node2:/var/lib/roundhouse", "./config.json:/etc/roundhouse/config.json:ro"]

volumes:
  node0:
  node1:
  node2:

apiVersion: v2
name: roundhouse
description: Keeps a matching and betweenness current on a graph that never stops changing
version: 0.5.0
appVersion: 0.5.0

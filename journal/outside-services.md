# Agreeing with Postgres, Kafka, S3 and Kubernetes

> Area: clients and operators. Status: current. Summary: agreeing with Postgres, Kafka, S3 and Kubernetes

Trials against real servers showed settings that their own tools take and ours refused, or read in another way.

## Postgres

`sslmode=verify-full` did not parse, `channel_binding=require` failed, and the default sent plain text where `psql` encrypts.

| option | outcome |
|---|---|
| give each library its own TLS | The replication library has no channel binding, so `require` would hold for queries and silently not for the changes |
| log in ourselves, and answer each library's login locally | Chosen. One path serves both, with the query library's own SCRAM. The rewriting of the first message for raw text went with it |

`prefer` tries again without TLS if the first try fails, as libpq does. Without that, a server with only `hostnossl` rules would have stopped working.
rustls reads no certificate of version 1, which the commands in Postgres's manual make, so an unchecked one is used by its key alone. That works only with TLS 1.3.

## Kafka

rdkafka's `flush` polls for a full 100 ms whenever anything is outstanding. It is now called without a timeout, once a millisecond. Against Tansu on loopback, a transaction then takes 3 to 4 ms by strace.

Debezium sends `numeric` as base64 unless it is told otherwise, with the scale in the schema. Only a record that has failed is parsed with its schema,
so a table whose decimals are in other columns costs nothing more.

## S3

Amazon answers 403 for a missing file unless the keys may list the bucket. Taking every 403 for "missing" was the first idea. But keys that may only write would then
put their parts over those of a backup that they cannot see. So after a 403 the parts get a run in their names, and the manifest is written only once they have been read back.

The image could have been given a file of issuers. The program carries Mozilla's list instead, for machines that have none, which also serves the wheel.

## Helm

A name of over 52 characters could be cut short with a hash. Pods' names are the nodes' addresses, though, and are what an operator types. So the chart refuses it.

## openraft

Its suite needs node ids of 64 bits and a store without an entry 0, so it runs through an adapter. 22 cases apply. The others drive a state machine with entries that are in no log.
It found one fault: the read for replication gave one entry for an empty range.

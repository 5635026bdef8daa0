# `keys --host` did nothing, and succeeded, without the issuer's key

> Area: the gateway and keys. Status: fixed.

**How it showed.** An outside test of [the fix](new-gateway-without-a-certificate.md) ran it on keys from 0.4.0, as the warning of `add` advises.

**Cause.** The error was dropped, so that a certificate which needed nothing would cause no complaint.

**Fix.** The certificate itself is asked which hosts it lacks. One from `--host` is an error, and one from the configuration a warning. Both say how to renew it.

**Cost.** An operator's own certificate that names only a load balancer is warned of.

**Tests.** `a_host_that_cannot_be_added_to_the_certificate_is_refused_with_the_reason` in `tools/roundhouse/tests/secure.rs`.

"""Showing a token, and only where nobody can listen in."""

import ipaddress
import re

from urllib3.util import parse_url


def base_url(address: str, *, has_token: bool, has_issuer: bool) -> str:
    """The URL of the gateway at a `host:port` or a URL, by which a token crosses no network in plain text."""
    has_scheme = "://" in address
    exposes_token = has_token and not _is_loopback(parse_url(address if has_scheme else "http://" + address).host)
    url = address if has_scheme else ("https://" if has_issuer or exposes_token else "http://") + address
    if exposes_token and parse_url(url).scheme != "https":
        raise ValueError(f"{address} would get the token in plain text: use https, or no token")
    return url.rstrip("/")


def _is_loopback(host: str | None) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address((host or "").strip("[]")).is_loopback
    except ValueError:
        return False


def last_token(text: str) -> str:
    """The token in a text that may be a whole token file. A token's successor is added at the end."""
    lines = (re.sub(r"(^|\s)#.*", "", line).split() for line in text.removeprefix("\ufeff").splitlines())
    tokens = [words[0] for words in lines if len(words) == 1]
    return tokens[-1] if tokens else text.strip()

"""The events that every writer sends."""

from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

ROWS_PER_BATCH = 10


def event(source: str, number: int) -> dict[str, object]:
    clock = datetime(1970, 1, 1) + timedelta(milliseconds=number)
    return {
        "source": source,
        "id": number,
        "day": date(1970, 1, 1 + number % 2),
        "ok": number % 2 == 0,
        "tiny": number % 100,
        "small": number % 1000,
        "whole": number,
        "ratio": number / 2,
        "kg": number / 4,
        "fee": Decimal(number).scaleb(-2),
        "seen": clock.replace(tzinfo=UTC),
        "clock": clock,
        "seal": str(number).encode(),
        "box": {"width": number},
        "tags": [source],
        "extras": {"k": number},
    }


def batch(source: str, epoch: int) -> list[dict[str, object]]:
    return [event(source, epoch * ROWS_PER_BATCH + row) for row in range(ROWS_PER_BATCH)]

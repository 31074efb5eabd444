"""Other writers' folders and tables, for an import. Each function writes the rows, and returns the command's option."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
from frames import to_arrow
from model import PART, Column, Row
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.serializers import ToOutputFile
from pyiceberg.table import CommitTableResponse, Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.table.update import update_table_metadata


def of_parquet(folder: Path, columns: Sequence[Column], rows: Sequence[Row]) -> str:
    pq.write_to_dataset(to_arrow(columns, rows), folder, partition_cols=[PART.name])
    return f"--from-parquet={folder}"


class InOneFile(NoopCatalog):
    """PyIceberg's own catalogs need a database."""

    def commit_table(self, table: Table, _: Any, updates: Any) -> CommitTableResponse:
        metadata, file = update_table_metadata(table.metadata, updates), table.metadata_location
        ToOutputFile.table_metadata(metadata, table.io.new_output(file), overwrite=True)
        return CommitTableResponse.model_validate({"metadata": metadata, "metadata-location": file})


def of_iceberg(folder: Path, columns: Sequence[Column], rows: Sequence[Row], early: int) -> str:
    """The `early` rows are written while the third and fourth column have each other's names."""
    one, other = columns[2:4]
    earlier = [*columns[:2], replace(one, name=other.name), replace(other, name=one.name), *columns[4:]]
    first = to_arrow(earlier, rows[:early])
    schema = NoopCatalog._convert_schema_if_needed(first.schema)
    empty = new_table_metadata(schema, UNPARTITIONED_PARTITION_SPEC, UNSORTED_SORT_ORDER, str(folder))
    table = Table(("t",), empty, str(folder / "metadata/t.metadata.json"), PyArrowFileIO(), InOneFile("one"))
    table.update_spec().add_identity(PART.name).commit()
    table.append(first)
    for old, new in ((one.name, "between"), (other.name, one.name), ("between", other.name)):
        table.update_schema().rename_column(old, new).commit()
    table.append(to_arrow(columns, rows[early:]))
    return f"--from-iceberg={table.metadata_location}"

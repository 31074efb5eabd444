"""Prints the metadata file of a table of PyIceberg's own files, and of one without field ids that lies elsewhere."""

import sys
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.serializers import ToOutputFile
from pyiceberg.table import CommitTableResponse, Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.table.update import update_table_metadata
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import LongType, NestedField, StringType

folder = Path(sys.argv[1])
file = str(folder / "table/metadata/current.metadata.json")


class InOneFile(NoopCatalog):
    """PyIceberg's own catalogs need a database."""

    def commit_table(self, table: Table, _: Any, updates: Any) -> CommitTableResponse:
        metadata = update_table_metadata(table.metadata, updates)
        ToOutputFile.table_metadata(metadata, table.io.new_output(file), overwrite=True)
        return CommitTableResponse.model_validate({"metadata": metadata, "metadata-location": file})


schema = Schema(NestedField(1, "id", LongType()), NestedField(2, "city", StringType()))
spec = PartitionSpec(PartitionField(2, 1000, IdentityTransform(), "city"))
empty = new_table_metadata(schema, spec, UNSORTED_SORT_ORDER, f"file://{folder}/table")
table = Table(("t",), empty, file, PyArrowFileIO(), InOneFile("one"))
table.append(pa.table({"id": [1, 2, 3], "city": ["a b", "a b", None]}))
table.delete("id = 2")
pq.write_table(pa.table({"id": [4], "city": ["Oslo"]}), folder / "elsewhere.parquet")
table.add_files([str(folder / "elsewhere.parquet")])
table.update_schema().rename_column("id", "number").commit()
table.append(pa.table({"number": [5], "city": ["Oslo"]}))
print(file)

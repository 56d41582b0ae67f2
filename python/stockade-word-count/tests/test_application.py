from stockade_service import service_pb2 as proto

from stockade_word_count.application import Application
from stockade_word_count.state import WordCounts


def test_database_reports_its_first_group(tmp_path):
    for group_id in (b"first", b"second"):
        application = Application(WordCounts(tmp_path / "counts.db"), None)
        assert application.get_applied_height(proto.AppliedHeightRequest(group_id=group_id), None).group_id == b"first"

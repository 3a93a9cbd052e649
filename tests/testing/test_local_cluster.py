import pytest

from stagewire.launcher.local_cluster import ClusterError, LocalCluster


def test_cluster_whose_nodes_exited_is_not_ready():
    cluster = LocalCluster(pipeline_count=1, node_command=["/bin/sh", "-c", "echo cause; exit 3"])
    try:
        cluster.start()
        for node in cluster.nodes:
            node.process.wait()
        with pytest.raises(ClusterError, match="exited with code 3: cause"):
            cluster.wait_until_ready()
    finally:
        cluster.stop()

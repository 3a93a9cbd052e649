from stagewire.config import Config, ModelConfig, load_config
from stagewire.launcher.local_cluster import LocalCluster


def test_nodes_get_the_backend_of_a_named_synthetic_model(tmp_path):
    config = Config(model=ModelConfig(name="new"), previous_model=ModelConfig(name="old"))
    cluster = LocalCluster(config, pipeline_count=0, entry_count=0, directory=tmp_path)
    cluster.start()
    cluster.stop()
    assert load_config(cluster.config_path) == config

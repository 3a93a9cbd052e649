"""Keeps a share of a local cluster's stages behind a slow link with no inbound port, replacements included."""

from msgspec.structs import replace

from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.node_process import Host, NodeProcess, NodeSpec
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.namespace_network import NamespaceNetwork


class HiddenStages:
    def __init__(self, cluster: LocalCluster, network: NamespaceNetwork, share: float, link: LinkConditions) -> None:
        self._cluster = cluster
        self._network = network
        self._share = share
        self._link = link
        self._is_hidden: dict[Host, bool] = {}
        cluster.prepare_node = self._prepare_node

    def list_nodes(self) -> list[NodeProcess]:
        return [node for node in self._cluster.stages if self._is_hidden[node.spec.host]]

    def _prepare_node(self, spec: NodeSpec) -> None:
        if spec.role == STAGE_ROLE and spec.host not in self._is_hidden:
            expected_count = round(self._share * (len(self._cluster.stages) + 1))
            self._is_hidden[spec.host] = len(self.list_nodes()) < expected_count
            if self._is_hidden[spec.host]:
                self._network.block_inbound(spec.host)
                self._network.delay_hosts([spec.host], replace(self._link, seed=len(self._is_hidden)))

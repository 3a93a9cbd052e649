"""Adds the steps of a feed-forward network, which read `Network.normalized` and add to `Network.hidden`."""

import numpy as np

from stagewire.model.llama.feed_forward import FeedForward, MixtureOfExperts, Mlp, MlpMatrices, Router, StoredMatrix
from stagewire.model.llama.kernels import experts, rows
from stagewire.model.llama.kernels.compiler import compile_function
from stagewire.model.llama.network import Buffer, Network
from stagewire.model.llama.weight_formats import CHECKPOINT_FORMAT
from stagewire.model.llama.weights import PackedMatrix


def add_feed_forward(network: Network, feed_forward: FeedForward, is_sensitive: bool) -> None:
    """`is_sensitive` applies to the output matrix that every token passes through."""
    match feed_forward:
        case Mlp():
            _add_mlp(network, feed_forward, is_sensitive)
        case MixtureOfExperts():
            _add_mixture(network, feed_forward)
            if feed_forward.shared_expert:
                _add_mlp(network, feed_forward.shared_expert, is_sensitive)


def _add_mlp(network: Network, mlp: Mlp, is_sensitive: bool) -> None:
    stored = mlp.locate_matrices(network.architecture.hidden_size)
    gate, up, down = _load_matrices(network, stored._replace(down=stored.down._replace(is_sensitive=is_sensitive)))
    gates, values = (network.get_buffer(name, mlp.intermediate_size) for name in ("gates", "intermediate"))
    network.add_products(network.normalized, (gate, gates), (up, values))
    _add_gating(network, gates, values)
    network.add_products(values, (down, network.hidden))


def _add_mixture(network: Network, mixture: MixtureOfExperts) -> None:
    router, size, hidden_size = mixture.router, mixture.intermediate_size, network.architecture.hidden_size
    dimensions = router.expert_count, size, hidden_size
    layout = next(
        (item for item in mixture.layouts if network.loader.has_matrix(item.locate_matrices(0, *dimensions).gate)),
        mixture.layouts[0],  # Its missing tensor is then reported.
    )
    routes = _add_routing(network, router, layout.router_name)
    gate, up, down = zip(
        *(_load_matrices(network, layout.locate_matrices(index, *dimensions)) for index in range(router.expert_count)),
        strict=True,
    )
    slot_rows = network.get_buffer("expert_hidden", hidden_size, router.active_count)
    gates, values = (network.get_buffer(name, size, router.active_count) for name in ("gates", "intermediate"))
    transfer = experts.Transfer(routes, network.normalized.values, slot_rows.values, slot_rows.stride)
    if not all(matrix.matrix_format.input_format for matrix in gate + up):
        network.program.add_step(experts.scatter_row, transfer, tasks_per_row=1)
    network.add_input_step(network.normalized, gate + up, slot_rows, routes.slots)
    _add_expert_products(network, routes, slot_rows, (gate, gates), (up, values))
    _add_gating(network, gates, values)
    network.add_input_step(values, down)
    _add_expert_products(network, routes, values, (down, slot_rows))
    network.program.add_step(experts.combine_row, transfer._replace(rows=network.hidden.values), tasks_per_row=1)


def _add_routing(network: Network, router: Router, name: str) -> experts.Routes:
    expert_count, choice_count = router.expert_count, network.max_rows * router.active_count
    logits, scores, group_scores = (network.get_buffer(item, expert_count) for item in ("router", "scores", "groups"))
    stored = StoredMatrix.from_module(name, expert_count, network.architecture.hidden_size)
    # The matrix is small, and a rounding error in it selects other experts.
    network.add_products(
        network.normalized, (network.loader.load_matrix(stored, weight_format=CHECKPOINT_FORMAT), logits)
    )
    routes = experts.Routes(
        expert_count=expert_count,
        active_count=router.active_count,
        experts=np.zeros(choice_count, np.int64),
        weights=np.zeros(choice_count, np.float32),
        slots=np.zeros(choice_count, np.int64),
        first_slots=np.zeros(expert_count, np.int64),
        slot_counts=np.zeros(expert_count, np.int64),
        used_experts=np.zeros(expert_count, np.int64),
    )
    if router.correction_name:
        kernel, corrections = (
            experts.select_by_sigmoid,
            network.loader.load_vector(router.correction_name, expert_count),
        )
    else:
        kernel, corrections = experts.select_by_softmax, np.zeros(0, np.float32)
    selection = experts.Selection(
        routes=routes,
        logits=logits.values,
        scores=scores.values,
        group_scores=group_scores.values,
        stride=logits.stride,
        corrections=corrections,
        group_count=router.group_count,
        active_group_count=router.active_group_count,
        is_normalized=router.is_normalized,
        scale=float(router.scale),
    )
    network.program.add_step(kernel, selection, tasks_per_row=1)
    network.program.add_step(experts.assign_slots, routes, fixed_tasks=1)
    return routes


def _add_expert_products(
    network: Network, routes: experts.Routes, inputs: Buffer, *products: tuple[tuple[PackedMatrix, ...], Buffer]
) -> None:
    """Multiply each slot of `inputs` by its expert's matrix of each product."""
    for index, (matrices, outputs) in enumerate(products):
        calls = []
        for expert, matrix in enumerate(matrices):
            arguments = network.create_multiplication(inputs, matrix, outputs, routes.first_slots[expert:])
            calls.append(
                experts.ExpertCall(
                    compile_function(matrix.matrix_format.kernel), network.program.pack_arguments(arguments)
                )
            )
        panel_count = len(matrices[0].panels)
        network.active_bytes += routes.active_count * matrices[0].panels.nbytes
        network.program.add_step(
            experts.multiply_experts,
            experts.ExpertProducts(routes, np.array(calls, np.int64), panel_count),
            tasks_per_row=routes.active_count * panel_count,
            max_tasks=routes.expert_count * panel_count,
            is_independent=index > 0,
        )


def _load_matrices(network: Network, matrices: MlpMatrices) -> tuple[PackedMatrix, PackedMatrix, PackedMatrix]:
    load_matrix, multiplier = network.loader.load_matrix, network.architecture.multipliers.residual
    return load_matrix(matrices.gate), load_matrix(matrices.up), load_matrix(matrices.down, multiplier)


def _add_gating(network: Network, gates: Buffer, values: Buffer) -> None:
    gating = rows.Gating(gates.values, values.values, gates.stride)
    network.program.add_step(rows.gate_row, gating, tasks_per_row=gates.expansion)

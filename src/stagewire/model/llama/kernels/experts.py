"""Kernels of a mixture of experts: routing, and the products of the experts that a batch uses.

Each row of a batch has one choice for each of its experts. A choice has a slot, which is a row of the experts' buffers.
The slots of one expert are consecutive, so its weights are read once. A row's result depends on no other row: ties go
to the lower expert, and a row adds its experts' outputs in the order of their scores.
"""

from typing import Annotated, NamedTuple

import numpy as np

from stagewire.model.llama.kernels.compiler import BytePointer, Float32Pointer, Int64Pointer, inline
from stagewire.model.llama.kernels.intrinsics import (
    Pointer,
    call_function,
    create_tile,
    get_lane,
    load_vector,
    multiply_add,
    store_tile,
)
from stagewire.model.llama.kernels.program import Task
from stagewire.model.llama.kernels.rows import LANES, compute_exp


class Routes(NamedTuple):
    expert_count: int
    active_count: int  # The choices of each row.
    experts: Int64Pointer  # For each choice.
    weights: Float32Pointer  # For each choice.
    slots: Int64Pointer  # For each choice.
    first_slots: Int64Pointer  # For each expert.
    slot_counts: Int64Pointer  # For each expert.
    used_experts: Int64Pointer  # Those with a slot, and then -1.


class Selection(NamedTuple):
    routes: Routes
    logits: Float32Pointer
    scores: Float32Pointer  # Scratch memory, like `group_scores`.
    group_scores: Float32Pointer
    stride: int  # Of these three buffers.
    corrections: Float32Pointer  # For each expert. Only `select_by_sigmoid` uses them and the groups.
    group_count: int
    active_group_count: int
    is_normalized: int
    scale: float


class Transfer(NamedTuple):
    routes: Routes
    rows: Float32Pointer
    slot_rows: Float32Pointer
    stride: int


class ExpertCall(NamedTuple):
    """A kernel of `matmul`, whose `Multiplication` begins at the expert's first slot."""

    kernel: int
    arguments: BytePointer


class ExpertProducts(NamedTuple):
    routes: Routes
    calls: Annotated[Pointer, ExpertCall]  # For each expert.
    panel_count: int  # Of one expert's matrix.


@inline
def _compute_scalar_exp(value: np.float32) -> np.float32:
    result: np.float32 = get_lane(compute_exp(create_tile(1, LANES) + value), 0)
    return result


@inline
def _find_largest(values: Pointer, count: int) -> int:
    best_index = 0
    for index in range(1, count):
        if values[index] > values[best_index]:
            best_index = index
    return best_index


@inline
def _choose_experts(step: Selection, row: int, scores: Pointer, weights: Pointer, total: np.float32) -> None:
    """Choose the experts with the largest `scores`. Divide their `weights` by their sum, or else by `total`."""
    routes, chosen_total = step.routes, np.float32(1e-20)
    for choice in range(row * routes.active_count, (row + 1) * routes.active_count):
        expert = _find_largest(scores, routes.expert_count)
        scores[expert] = -np.inf
        routes.experts[choice], routes.weights[choice] = expert, weights[expert]
        chosen_total += weights[expert]
    divisor = chosen_total if step.is_normalized else total
    for choice in range(row * routes.active_count, (row + 1) * routes.active_count):
        routes.weights[choice] = routes.weights[choice] / divisor * np.float32(step.scale)


def select_by_softmax(arguments: Annotated[Pointer, Selection], task: Task) -> None:
    step = arguments[0]
    logits, weights = step.logits + task.number * step.stride, step.scores + task.number * step.stride
    maximum, total = logits[_find_largest(logits, step.routes.expert_count)], np.float32(0)
    for expert in range(step.routes.expert_count):
        weights[expert] = _compute_scalar_exp(logits[expert] - maximum)
        total += weights[expert]
    _choose_experts(step, task.number, logits, weights, total)


def select_by_sigmoid(arguments: Annotated[Pointer, Selection], task: Task) -> None:
    step = arguments[0]
    offset, one = task.number * step.stride, np.float32(1)
    weights, scores, group_scores = step.logits + offset, step.scores + offset, step.group_scores + offset
    for expert in range(step.routes.expert_count):
        weights[expert] = one / (one + _compute_scalar_exp(-weights[expert]))
        scores[expert] = weights[expert] + step.corrections[expert]
    group_size = step.routes.expert_count // step.group_count
    for group in range(step.group_count):
        first = second = np.float32(-np.inf)
        for expert in range(group * group_size, (group + 1) * group_size):
            first, second = max(first, scores[expert]), max(second, min(first, scores[expert]))
        group_scores[group] = first + second
    for _ in range(step.active_group_count):
        group_scores[_find_largest(group_scores, step.group_count)] = -np.inf
    for expert in range(step.routes.expert_count):
        if group_scores[expert // group_size] > -np.inf:
            scores[expert] = -np.inf
    _choose_experts(step, task.number, scores, weights, one)


def assign_slots(arguments: Annotated[Pointer, Routes], task: Task) -> None:
    """Sort the choices of all rows by expert, in one task."""
    routes = arguments[0]
    choice_count = task.row_count * routes.active_count
    for expert in range(routes.expert_count):
        routes.slot_counts[expert], routes.used_experts[expert] = 0, -1
    for choice in range(choice_count):
        routes.slots[choice] = routes.slot_counts[routes.experts[choice]]
        routes.slot_counts[routes.experts[choice]] += 1
    slot_count = used_count = 0
    for expert in range(routes.expert_count):
        routes.first_slots[expert] = slot_count
        slot_count += routes.slot_counts[expert]
        if routes.slot_counts[expert]:
            routes.used_experts[used_count] = expert
            used_count += 1
    for choice in range(choice_count):
        routes.slots[choice] += routes.first_slots[routes.experts[choice]]


def scatter_row(arguments: Annotated[Pointer, Transfer], task: Task) -> None:
    """Copy a row to each of its slots."""
    step = arguments[0]
    routes, row = step.routes, step.rows + task.number * step.stride
    for choice in range(task.number * routes.active_count, (task.number + 1) * routes.active_count):
        for index in range(0, step.stride, LANES):
            store_tile(step.slot_rows + (routes.slots[choice] * step.stride + index), load_vector(row + index, LANES))


def combine_row(arguments: Annotated[Pointer, Transfer], task: Task) -> None:
    """Add the weighted sum of a row's slots to the row."""
    step = arguments[0]
    routes, row = step.routes, step.rows + task.number * step.stride
    for index in range(0, step.stride, LANES):
        sums = create_tile(1, LANES)
        for choice in range(task.number * routes.active_count, (task.number + 1) * routes.active_count):
            outputs = load_vector(step.slot_rows + (routes.slots[choice] * step.stride + index), LANES)
            sums = multiply_add(outputs, routes.weights[choice], sums)
        store_tile(row + index, load_vector(row + index, LANES) + sums)


def multiply_experts(arguments: Annotated[Pointer, ExpertProducts], task: Task) -> None:
    """Multiply the slots of one used expert by one panel of its matrix."""
    step = arguments[0]
    expert = step.routes.used_experts[task.number // step.panel_count]
    if expert >= 0:
        call, slot_count = step.calls[expert], step.routes.slot_counts[expert]
        panel_task = Task(task.number % step.panel_count, task.thread_index, slot_count, task.segment_count)
        call_function(call.kernel, call.arguments, panel_task)

"""Describes the feed-forward network of a layer: its sizes, its routing and the tensors that store it."""

from typing import NamedTuple


class StoredMatrix(NamedTuple):
    """Consecutive rows of a tensor, or of one matrix of a tensor that stacks several."""

    tensor_name: str
    tensor_shape: tuple[int, ...]
    row_count: int
    first_row: int = 0
    stack_index: tuple[int, ...] = ()
    bias_name: str | None = None
    is_sensitive: bool = False  # Its rounding errors change the output more than those of other matrices.

    @classmethod
    def from_module(cls, name: str, output_size: int, input_size: int, has_bias: bool = False) -> "StoredMatrix":
        """Return the matrix of a `torch.nn.Linear`."""
        bias_name = f"{name}.bias" if has_bias else None
        return cls(f"{name}.weight", (output_size, input_size), output_size, bias_name=bias_name)


class MlpMatrices(NamedTuple):
    gate: StoredMatrix
    up: StoredMatrix
    down: StoredMatrix


class Mlp(NamedTuple):
    """A gated multilayer perceptron."""

    name: str
    intermediate_size: int
    has_bias: bool = False
    module_names: tuple[str, str, str] = ("gate_proj", "up_proj", "down_proj")

    def locate_matrices(self, hidden_size: int) -> MlpMatrices:
        gate, up, down = (f"{self.name}.{name}" for name in self.module_names)
        return MlpMatrices(
            StoredMatrix.from_module(gate, self.intermediate_size, hidden_size, self.has_bias),
            StoredMatrix.from_module(up, self.intermediate_size, hidden_size, self.has_bias),
            StoredMatrix.from_module(down, hidden_size, self.intermediate_size, self.has_bias),
        )

    @property
    def stored_width(self) -> int:
        """The number of weights, divided by the hidden size."""
        return 3 * self.intermediate_size

    @property
    def active_width(self) -> int:
        """The part of `stored_width` that one token reads."""
        return self.stored_width


class Router(NamedTuple):
    """Selects `active_count` experts for each token, and weighs their outputs."""

    expert_count: int
    active_count: int
    is_normalized: bool = True  # The weights of the selected experts add up to `scale`.
    scale: float = 1.0
    # With this tensor, weights are sigmoids instead of a softmax, and the selection adds the tensor to them.
    correction_name: str | None = None
    # The selection is limited to the groups of consecutive experts whose two best scores have the largest sums.
    group_count: int = 1
    active_group_count: int = 1


class SeparateExperts(NamedTuple):
    """A layout with three tensors for each expert."""

    router_name: str
    name: str
    module_names: tuple[str, str, str] = ("gate_proj", "up_proj", "down_proj")

    def locate_matrices(self, expert_index: int, expert_count: int, size: int, hidden_size: int) -> MlpMatrices:
        return Mlp(f"{self.name}.{expert_index}", size, module_names=self.module_names).locate_matrices(hidden_size)


class StackedExperts(NamedTuple):
    """A layout with two tensors for all experts. In the first, an expert's gate matrix precedes its up matrix."""

    router_name: str
    gate_up_name: str
    down_name: str

    @classmethod
    def from_module(cls, router_name: str, name: str) -> "StackedExperts":
        """Return the layout that version 5 of the transformers library has in memory."""
        return cls(router_name, f"{name}.gate_up_proj", f"{name}.down_proj")

    def locate_matrices(self, expert_index: int, expert_count: int, size: int, hidden_size: int) -> MlpMatrices:
        gate = StoredMatrix(self.gate_up_name, (expert_count, 2 * size, hidden_size), size, stack_index=(expert_index,))
        down = StoredMatrix(self.down_name, (expert_count, hidden_size, size), hidden_size, stack_index=(expert_index,))
        return MlpMatrices(gate, gate._replace(first_row=size), down)


class MixtureOfExperts(NamedTuple):
    router: Router
    intermediate_size: int  # Of one expert.
    layouts: tuple[SeparateExperts | StackedExperts, ...]  # A checkpoint has one of them.
    shared_expert: Mlp | None = None  # Every token passes through it too.

    @property
    def stored_width(self) -> int:
        return self.active_width + (self.router.expert_count - self.router.active_count) * 3 * self.intermediate_size

    @property
    def active_width(self) -> int:
        shared_width = self.shared_expert.stored_width if self.shared_expert else 0
        return self.router.expert_count + self.router.active_count * 3 * self.intermediate_size + shared_width


FeedForward = Mlp | MixtureOfExperts

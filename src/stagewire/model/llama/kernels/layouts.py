"""The layouts of matrices that are stored as integer codes. Importing this module does not import numba.

A row is divided into blocks, and a block into groups. Each weight is

    (level of its code - zero_point) * block scale * group scale - block minimum * group minimum

where a block of one group has no group scale, and only some layouts have minimums.
"""

from dataclasses import dataclass

GROUP_SIZE = 64  # Of the Hadamard transform. Every dimension is padded to a multiple of this.
# They minimize the squared error of Gaussian groups whose extreme value is negative. The scale has the sign.
INT4_LEVELS = (0, 16, 26, 35, 42, 48, 54, 60, 66, 72, 78, 84, 91, 99, 109, 122)


@dataclass(frozen=True)
class BlockLayout:
    name: str
    code_bits: int  # 4, 6 or 8.
    zero_point: int
    group_size: int
    block_size: int
    has_minimums: bool = False
    # Weights and inputs go through a Hadamard transform, and the scales are bfloat16 instead of float16.
    is_transformed: bool = False
    levels: tuple[int, ...] = ()  # For each code, below 128. By default a code is its own level.

    @property
    def block_groups(self) -> int:
        return self.block_size // self.group_size

    @property
    def header_bytes(self) -> int:
        """The size of the scales and minimums of one row's block."""
        return (2 + (self.block_groups if self.block_groups > 1 else 0)) * (1 + self.has_minimums)

    @property
    def group_bytes(self) -> int:
        """The size of the codes of one row's group."""
        return self.group_size * self.code_bits // 8

    @property
    def block_bytes(self) -> int:
        return self.header_bytes + self.block_groups * self.group_bytes


INT8 = BlockLayout("int8", 8, 128, GROUP_SIZE, GROUP_SIZE, is_transformed=True)
INT6 = BlockLayout("int6", 6, 32, GROUP_SIZE, GROUP_SIZE, is_transformed=True)
INT4 = BlockLayout("int4", 4, 64, GROUP_SIZE, GROUP_SIZE, is_transformed=True, levels=INT4_LEVELS)
Q8_0 = BlockLayout("Q8_0", 8, 128, 32, 32)
Q5_0 = BlockLayout("Q5_0", 6, 16, 32, 32)
Q4_0 = BlockLayout("Q4_0", 4, 8, 32, 32)
Q6_K = BlockLayout("Q6_K", 6, 32, 16, 256)
Q5_K = BlockLayout("Q5_K", 6, 0, 32, 256, has_minimums=True)
Q4_K = BlockLayout("Q4_K", 4, 0, 32, 256, has_minimums=True)
# The layouts that hold the tensors of a GGUF file exactly, by the name of the tensor's type.
BLOCK_LAYOUTS = {layout.name: layout for layout in (Q8_0, Q5_0, Q4_0, Q6_K, Q5_K, Q4_K)}

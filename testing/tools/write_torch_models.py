"""Writes the PyTorch networks of test_models.py, whose environment has no PyTorch. Needs pytorch, onnx and onnxscript."""
from pathlib import Path

import onnx
import torch
from torch import nn

OUTPUT_DIRECTORY = Path(__file__).parents[1] / "src/test/resources/testing/models"


class ResidualNetwork(nn.Module):  # type: ignore[misc]
    """Standardizes its input, and returns a mean and a width."""

    def __init__(self) -> None:
        super().__init__()
        self.register_buffer("center", torch.randn(5))
        self.first = nn.Linear(6, 8)
        self.second = nn.Sequential(nn.LayerNorm(8), nn.Linear(8, 8, bias=False), nn.SiLU())
        self.head = nn.Linear(8, 2)

    def forward(self, rows: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        color = rows[:, 0] - rows[:, 1]
        hidden = self.first(torch.cat([(rows - self.center) / 2, color.unsqueeze(1)], dim=1))
        mean, width = self.head(hidden + self.second(hidden)).split(1, dim=1)
        return mean.squeeze(-1), torch.exp(width[:, :1].clamp(-1, 1))


def create_networks() -> dict[str, nn.Module]:
    activations = [nn.ReLU(), nn.LeakyReLU(0.2), nn.ELU(), nn.SELU(), nn.GELU(), nn.GELU("tanh"), nn.Softplus(), nn.Tanh(),
                   nn.Sigmoid(), nn.PReLU(), nn.Mish(), nn.Hardswish()]
    normalization = nn.BatchNorm1d(7)
    normalization(3 * torch.randn(20, 7))
    return {
        "activations": nn.Sequential(*(layer for activation in activations for layer in (nn.Linear(5, 5), activation))),
        "classifier": nn.Sequential(nn.Flatten(), nn.Linear(5, 7), nn.ReLU(), normalization, nn.Dropout(), nn.Linear(7, 3),
                                    nn.LogSoftmax(dim=1)),
        "residual": ResidualNetwork(),
    }


def write_networks() -> None:
    torch.manual_seed(1)
    for name, network in create_networks().items():
        for layer in network.modules():
            if isinstance(layer, nn.Linear):
                nn.init.kaiming_normal_(layer.weight)
        for exporter in ("script", "dynamo"):
            path = OUTPUT_DIRECTORY / f"{name}_{exporter}.onnx"
            torch.onnx.export(network.eval(), (torch.randn(2, 5),), path, input_names=["rows"], dynamic_axes={"rows": {0: "n"}},
                              dynamo=exporter == "dynamo", external_data=False)
            model = onnx.load(path)
            # They have the paths of the exporting machine.
            for node in model.graph.node:
                node.ClearField("metadata_props")
            onnx.save(model, path)


if __name__ == "__main__":
    write_networks()
